// Asks about one job, in a form that proxies leave alone.
import { NotDone } from './errors.js';
import type { Extras, Nodes, Reply } from './nodes.js';

const PLAIN_ID = /^\w[\w.-]*$/;

type Post = (path: string, extras: Extras) => Promise<Reply>;

const hasCode = (error: unknown, code: string): error is NotDone => error instanceof NotDone && error.code === code;

/** A proxy may turn one ID in a path into another, so all but plain ones go in the query. */
export async function tryJob(nodes: Nodes, method: string, id: string, query: Record<string, string>, deadline: number): Promise<Reply> {
  if (id === undefined || id === null) throw new NotDone('invalid', 'id is required');
  const post: Post = (path, extras) => nodes.post(path, '', undefined, { ...extras, deadline, isAnswer: (reply) => 'key' in reply });
  // Unlike URLSearchParams, encodeURIComponent refuses half a surrogate pair.
  const job = PLAIN_ID.test(id) ? `${id}?` : `-?id=${encodeURIComponent(id)}&`;
  return await send(post, method, `/v1/jobs/${job}${new URLSearchParams(query)}`);
}

/** An address with a wrong path gets the same code, and says nothing of the job. */
export function ifNoSuchJob(error: unknown): undefined {
  if (hasCode(error, 'not_found') && !error.message.startsWith('no such path')) return undefined;
  throw error;
}

/** A proxy repeats a DELETE unseen, and the copy finds nothing. So it goes as a POST, unless the proxy drops the header. */
async function send(post: Post, method: string, path: string): Promise<Reply> {
  if (method === 'DELETE') {
    try {
      return await post(path, { headers: { 'tidewater-method': 'DELETE' } });
    } catch (error) {
      if (!hasCode(error, 'method_not_allowed')) throw error;
    }
  }
  return await post(path, { method });
}
