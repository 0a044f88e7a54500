import { X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import https from 'node:https';
import type { Duplex } from 'node:stream';
import tls from 'node:tls';
import { NotDone } from './errors.js';

/** Gives each new connection the authorities that the file has then. */
export class AuthorityFileAgent extends https.Agent {
  readonly #file: string;
  #pem: string;
  #context: tls.SecureContext;

  constructor(file: string, options: https.AgentOptions) {
    // A resumed session would outlast the authority that it was checked by.
    super({ ...options, maxCachedSessions: 0 });
    this.#file = file;
    try {
      this.#pem = readFileSync(file, 'utf8');
      this.#context = contextOf(this.#pem);
    } catch {
      throw new NotDone('invalid', `caFile ${file} cannot be read, or holds no certificate`);
    }
  }

  createConnection(options: object): Duplex {
    try {
      const pem = readFileSync(this.#file, 'utf8');
      if (pem !== this.#pem) [this.#pem, this.#context] = [pem, contextOf(pem)];
    } catch {
      // It may be half written, so the last good one stands.
    }
    return tls.connect({ ...options, secureContext: this.#context });
  }
}

function contextOf(pem: string): tls.SecureContext {
  // Only this throws for text that is no certificate.
  new X509Certificate(pem);
  return tls.createSecureContext({ ca: pem });
}
