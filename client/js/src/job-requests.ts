// Asks about one job, in a form that proxies leave alone, or else in the one that a node of 0.3.0 takes.
import { NotDone } from './errors.js';
import type { Extras, Nodes, Reply } from './nodes.js';

const PLAIN_ID = /^\w[\w.-]*$/;

type Post = (path: string, extras: Extras) => Promise<Reply>;

const hasCode = (error: unknown, code: string): error is NotDone => error instanceof NotDone && error.code === code;

/** A proxy may turn one ID in a path into another, so all but plain ones go in the query. */
export async function tryJob(nodes: Nodes, method: string, id: string, query: Record<string, string>, deadline: number): Promise<Reply> {
  if (id === undefined || id === null) throw new NotDone('invalid', 'id is required');
  const post: Post = (path, extras) => nodes.post(path, '', undefined, { ...extras, deadline, isAnswer: (reply) => 'key' in reply });
  if (!PLAIN_ID.test(id)) {
    try {
      // Unlike URLSearchParams, this refuses half a surrogate pair.
      return await send(post, method, `/v1/jobs/-?id=${encodeURIComponent(id)}&${new URLSearchParams(query)}`);
    } catch (error) {
      if (!(hasCode(error, 'invalid') && error.message === 'unknown parameter id')) throw error;
    }
    if (/\/|^=\.\.?$/.test(id)) await requireIntactPaths(post);
  }
  const segment = /^\.\.?$/.test(id) ? `=${id}` : encodeURIComponent(id);
  return await send(post, method, `/v1/jobs/${segment}?${new URLSearchParams(query)}`);
}

/** An address with a wrong path gets the same code, and says nothing of the job. */
export function ifNoSuchJob(error: unknown): undefined {
  if (hasCode(error, 'not_found') && !error.message.startsWith('no such path')) return undefined;
  throw error;
}

async function requireIntactPaths(post: Post): Promise<void> {
  try {
    await post('/v1/jobs/-%2F-', { method: 'PUT' });
  } catch (error) {
    if (hasCode(error, 'not_found')) throw new NotDone('unsupported', 'behind a proxy that decodes paths, this ID needs a node of 0.4.0');
    if (!hasCode(error, 'method_not_allowed')) throw error;
  }
}

/** A proxy repeats a DELETE unseen, and the copy finds nothing. So it goes as a POST. */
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
