import { randomUUID } from 'node:crypto';
import http from 'node:http';
import https from 'node:https';
import { setTimeout as sleep } from 'node:timers/promises';
import { AuthorityFileAgent } from './authority.js';
import { BoundRequired, NotDone, Unknown } from './errors.js';
import { timer } from './timer.js';

const PROBE_MS = 1000;
const POLL_PROBE_MS = 5000;
const END_REPLY_MS_MAX = 2000;
const END_PAUSE_MS_MAX = 250;

/** How long the search for another node may hold up the next poll. */
const MOVE_MS_MAX = 250;

/** A node answers everything but a poll within 15 s, and a poll's wait is as long. */
const REPLY_MS_MAX = 30_000;

/** A burst must not leave a client with many of a node's connections. */
const POOL = { keepAlive: true, maxFreeSockets: 16 };

export interface Reply {
  results?: Result[];
  jobs?: unknown[];
  error?: { code: string; message: string; to_ms?: number; cursor?: string };
}

export interface Result {
  id?: string | null;
  status: string;
  code?: string;
  message?: string;
  type?: string;
}

export interface Access {
  token?: string;
  /** The PEM text of the authority that signed the nodes' certificates. With it, nothing is sent in clear. */
  ca?: string | Buffer;
  /** In place of `ca`, a file with that text. Each new connection reads it again. */
  caFile?: string;
}

export interface Extras {
  method?: string;
  /** Whether a reply is what was asked for, if that is neither jobs nor results. */
  isAnswer?: (reply: object) => boolean;
  headers?: Record<string, string>;
  heard?: (headers: http.IncomingHttpHeaders) => void;
  written?: () => void;
  /** When the try is given up, by `performance.now()`. */
  deadline?: number;
}

/** Sends each request to one node, and turns to the next node when that one fails. */
export class Nodes {
  readonly #urls: URL[];
  readonly #agents: { http: http.Agent; https: https.Agent };
  readonly #headers: http.OutgoingHttpHeaders;
  #turn: number;

  constructor(servers: readonly string[], { token, ca, caFile }: Access) {
    const hasText = ca !== undefined && ca !== null;
    if (hasText && caFile) throw new NotDone('invalid', 'give ca or caFile, not both');
    this.#urls = servers.map((server) => urlOf(server, hasText || Boolean(caFile)));
    if (this.#urls.length === 0) throw new NotDone('invalid', 'servers must name a node');
    const secure = caFile ? new AuthorityFileAgent(caFile, POOL) : new https.Agent({ ...POOL, ca });
    this.#agents = { http: new http.Agent(POOL), https: secure };
    if (token && /[^ -~]/.test(token)) throw new NotDone('invalid', 'token must be printable ASCII');
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
    this.#turn = Math.floor(Math.random() * this.#urls.length);
  }

  /**
   * Makes one try. It throws `NotDone` with the code `unreachable` if nothing was sent.
   * `endWait` asks a poll to reply now: hanging up instead could lose jobs that are already on their way.
   */
  async post(path: string, body: string, endWait?: AbortSignal, extras: Extras = {}): Promise<Reply> {
    const { method = 'POST', isAnswer, headers, heard, written, deadline } = extras;
    const turn = this.#turn;
    const node = this.#urls[turn % this.#urls.length] as URL;
    const pollName = endWait && { 'tidewater-poll': randomUUID() };
    const request = this.#open(under(node, path), method, REPLY_MS_MAX, { ...headers, ...pollName });
    if (written) request.once('finish', written);
    let isOpen = true;
    const end = () => void this.#endWait(node, request, pollName, () => isOpen);
    endWait?.addEventListener('abort', end);
    // A busy node still answers a probe, and a resend would only add to its load.
    // The probe's own error would pass for this request's, and could say that nothing was sent.
    const giveUp = ({ message }: Error) => request.destroy(new Error(message));
    const probing = setInterval(() => this.#probe(node).catch(giveUp), endWait ? POLL_PROBE_MS : PROBE_MS);
    const limit = deadline === undefined ? undefined : timer(() => request.emit('timeout'), deadline - performance.now());
    try {
      const [response, text] = await exchange(request, body).catch((cause) => {
        // What broke this connection may have broken the idle ones unseen, and each would cost a try.
        this.#closeIdle();
        throw cause;
      });
      const status = response.statusCode ?? 0;
      heard?.(response.headers);
      const reply = replyIn(text);
      if (status === 503) this.#turn = turn + 1;
      if (endWait && response.headers['tidewater-partial']) {
        await Promise.race([this.#moveOn(turn, endWait), sleep(MOVE_MS_MAX, undefined, { ref: false })]);
      }
      if (reply && status === 200 && isAnswer?.(reply)) return reply;
      if (reply && Array.isArray(path === '/v1/leases' ? reply.jobs : reply.results)) return reply;
      if (typeof reply?.error?.code !== 'string') {
        if (status === 413)
          throw new NotDone('too_large', `${node.host}: a proxy refused ${Buffer.byteLength(body)} bytes with status 413`);
        throw new Error(`a reply with status ${status} is not a node's`);
      }
      const { code, message, to_ms, cursor } = reply.error;
      if (['bound_required', 'bound_partial'].includes(code) && to_ms) throw new BoundRequired(message, to_ms, cursor);
      throw new (status === 408 || status >= 500 ? Unknown : NotDone)(code, message);
    } catch (cause) {
      if (cause instanceof NotDone) throw cause;
      this.#turn = turn + 1;
      const { message, syscall } = cause as NodeJS.ErrnoException;
      const unsent = syscall === 'connect' || syscall === 'getaddrinfo';
      throw unsent ? new NotDone('unreachable', `${node.host}: ${message}`) : new Unknown('unavailable', `${node.host}: ${message}`);
    } finally {
      isOpen = false;
      clearInterval(probing);
      clearTimeout(limit);
      endWait?.removeEventListener('abort', end);
    }
  }

  close(): void {
    for (const agent of Object.values(this.#agents)) agent.destroy();
  }

  /** Leaves a node that works only for one that answers. */
  async #moveOn(turn: number, stop: AbortSignal): Promise<void> {
    for (let next = turn + 1; next < turn + this.#urls.length && this.#turn === turn && !stop.aborted; next++) {
      const answer = await this.#probe(this.#urls[next % this.#urls.length] as URL).catch(() => undefined);
      if (answer && this.#turn === turn) this.#turn = next;
    }
  }

  /** Asks again and again, as the request may overtake the poll, or be given to another node. */
  async #endWait(node: URL, poll: http.ClientRequest, name: Extras['headers'], isOpen: () => boolean): Promise<void> {
    for (let tries = 1; isOpen(); tries++) {
      const reply = await exchange(this.#open(under(node, '/v1/leases/end'), 'POST', END_REPLY_MS_MAX, name)).catch(() => undefined);
      if (Math.floor((reply?.[0].statusCode ?? 0) / 100) === 4) break;
      await sleep(Math.min(pauseMs(tries), END_PAUSE_MS_MAX), undefined, { ref: false });
    }
    // If that is refused, a half-close ends the wait. A proxy may drop a reply at it, so one gets time to arrive.
    await sleep(PROBE_MS, undefined, { ref: false });
    if (isOpen()) poll.end(() => poll.socket?.end());
  }

  #closeIdle(): void {
    for (const agent of Object.values(this.#agents)) {
      for (const socket of Object.values(agent.freeSockets).flat()) socket?.destroy();
    }
  }

  #probe(node: URL): Promise<unknown> {
    return exchange(this.#open(under(node, '/healthz'), 'GET', PROBE_MS));
  }

  #open(url: URL, method: string, timeout: number, headers: Record<string, string> = {}): http.ClientRequest {
    const [protocol, agent] = url.protocol === 'https:' ? [https, this.#agents.https] : [http, this.#agents.http];
    const request = protocol.request(url, { method, agent, timeout, headers: { ...this.#headers, ...headers } });
    // Timers run before sockets are read, so a process that was busy first looks for the reply.
    return request.on('timeout', () => setImmediate(() => request.destroy(new Error('no answer'))));
  }
}

function urlOf(server: string, secure: boolean): URL {
  const url = new URL(server.includes('://') ? server : `${secure ? 'https' : 'http'}://${server}`);
  if (secure && url.protocol !== 'https:') throw new NotDone('invalid', `ca is given, so ${url.host} must be reached by https`);
  if (!url.pathname.endsWith('/')) url.pathname += '/';
  return url;
}

/** A proxy may serve the cluster under a path. */
const under = (node: URL, path: string): URL => new URL(`.${path}`, node);

function replyIn(text: string): Reply | null {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}

function exchange(request: http.ClientRequest, body?: string): Promise<[http.IncomingMessage, string]> {
  return new Promise((resolve, reject) => {
    request.on('error', reject).end(body);
    request.on('response', (response) => {
      const chunks: Buffer[] = [];
      response.on('data', (chunk) => chunks.push(chunk)).on('error', reject);
      response.on('end', () => resolve([response, Buffer.concat(chunks).toString()]));
    });
  });
}

export const mayPass = (error: unknown): boolean => error instanceof Unknown || (error instanceof NotDone && error.code === 'unreachable');

/** The first few tries find a live node quickly, and later ones spare a cluster that is down. */
export const pauseMs = (failures: number): number => Math.min(2000, 10 * 2 ** failures) * (0.5 + Math.random() / 2);
