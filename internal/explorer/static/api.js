// Requests to the node that served the page. The bearer token stays in this tab's session storage.

const TOKEN_KEY = 'marrow-token';
const REQUEST_TIMEOUT_MS = 10_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** Encodes the defined values of `parameters` as a query string with its question mark. */
export function encodeQuery(parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined)).toString();
  return query && `?${query}`;
}

/** Requests the path `segments` under /v1, by POST if `body` is given. An API error has the problem's `code`. */
export async function fetchDocument(segments, query, body) {
  const token = getToken();
  const response = await fetch(`v1/${segments.map(encodeURIComponent).join('/')}${encodeQuery(query)}`, {
    method: body ? 'POST' : 'GET',
    headers: { 'Content-Type': 'application/json', ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(body),
    cache: 'no-store',
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const result = await response.json();
  if (!response.ok) throw Object.assign(new Error(result.detail), { code: result.code });
  return result;
}

/** Returns a rejection handler that yields undefined for the problem `codes`, and rethrows other errors. */
export const ignoreProblems = (...codes) => (error) => {
  if (!codes.includes(error.code)) throw error;
};
