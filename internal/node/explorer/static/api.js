// Requests to the node that served the page. The bearer token stays in this tab's session storage.

const TOKEN_KEY = 'marrow-token';
const REQUEST_TIMEOUT_MS = 10_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** Encodes the values of `parameters` that are neither undefined nor empty as a query string with its question mark. */
export function encodeQuery(parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined && value !== '')).toString();
  return query && `?${query}`;
}

/** Returns the code of the API's problem document, or undefined for another error, such as a timeout. */
export const getProblemCode = (error) => error.problem?.code;

/** A request that has failed, as opposed to a defect of the explorer. */
export class RequestError extends Error {}

function throwRequestError(cause) {
  throw new RequestError(cause.message, { cause });
}

let disputedResponseCount = 0;

/** Returns how many responses so far rested on a block at or above a fork. */
export const countDisputedResponses = () => disputedResponseCount;

/** Requests the path `segments` under /v1, by POST if `body` is given. It rejects unless the response is successful. */
export async function fetchResponse(segments, query, { body, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const token = getToken();
  const response = await fetch(`v1/${segments.map(encodeURIComponent).join('/')}${encodeQuery(query)}`, {
    method: body ? 'POST' : 'GET',
    headers: {
      'Content-Type': 'application/json',
      'Marrow-Allow-Stale': 'true', // Every page has a notice while the node is behind.
      ...(token && { Authorization: `Bearer ${token}` }),
    },
    body: JSON.stringify(body),
    cache: 'no-store',
    signal: AbortSignal.timeout(timeoutMs),
  }).catch(throwRequestError);
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: `The response has HTTP status ${response.status}.` }));
    throw Object.assign(new RequestError(problem.detail), { problem });
  }
  if (response.headers.has('Marrow-Disputed')) disputedResponseCount++;
  return response;
}

export const fetchDocument = async (segments, query, options) =>
  (await fetchResponse(segments, query, options)).json().catch(throwRequestError);

let genesis;

export const fetchGenesis = async () => (genesis ??= await fetchDocument(['genesis']));

/** Returns a rejection handler that yields undefined for the problem `codes`, and rethrows other errors. */
export const ignoreProblems = (...codes) => (error) => {
  if (!codes.includes(getProblemCode(error))) throw error;
};
