// Calls the admin API. The token lasts as long as the browser tab.

const TOKEN_KEY = "modelpool-token";
const TIMEOUT_MILLIS = 20_000;

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Returns the query string of the parameters that are not empty. */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value);
  return entries.length === 0 ? "" : `?${new URLSearchParams(entries)}`;
}

/** Fetches /v1/ followed by the segments. The URL is relative, so a reverse proxy may add a prefix. */
export async function fetchJson(segments, parameters = {}) {
  const response = await fetch(`../v1/${segments.map(encodeURIComponent).join("/")}${formatQuery(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ApiError(response.status, body.error ?? `HTTP status ${response.status}`);
  }
  return response.json();
}
