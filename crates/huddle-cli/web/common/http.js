// Authorized requests to the server that served the page.

/** @import { components } from "../generated/api.js" */
/** @typedef {components["schemas"]} Schemas The API's types, generated from its OpenAPI document. */

const TOKEN_KEY = "huddle-token";
const RETRY_DELAY_MS = 500;
const ABSENCE_CODES = ["unknown_group", "unknown_submission", "log_unavailable"];

/**
 * Moves the token from the link's fragment to this tab's storage, which keeps it out of the address bar.
 * @returns {boolean} Whether the link had a token.
 */
function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return false;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
  return true;
}

storeToken();
addEventListener("hashchange", () => storeToken() && location.reload());

/** A refusal by the server. */
export class ApiError extends Error {
  /** @param {Schemas["ErrorDetail"]} detail */
  constructor(detail) {
    super(detail.message);
    this.code = detail.code;
    this.isRetryable = detail.retryable;
  }
}

/**
 * @param {string} path
 * @param {RequestInit} options
 * @param {number} retryCount How often to repeat the request after a retryable refusal.
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, options = {}, retryCount = 0) {
  const headers = new Headers(options.headers);
  headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN_KEY) ?? ""}`);
  const response = await fetch(path, { ...options, headers }).catch((cause) => {
    throw new Error("The node is not reachable.", { cause });
  });
  if (response.ok) return response;
  /** @type {Schemas["ErrorBody"]} */
  const { error } = await response.json();
  if (!error.retryable || retryCount === 0) throw new ApiError(error);
  await waitForDelay(RETRY_DELAY_MS);
  return sendRequest(path, options, retryCount - 1);
}

/**
 * @template T
 * @param {"GET" | "POST" | "PUT"} method
 * @param {string} path
 * @param {unknown} [body]
 * @returns {Promise<T>}
 */
export async function fetchJson(method, path, body) {
  const headers = { "Content-Type": "application/json" };
  const signal = AbortSignal.timeout(10_000);
  return (await sendRequest(path, { method, headers, signal, body: JSON.stringify(body) })).json();
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T | undefined>} Nothing if the node does not hold the resource.
 */
export function fetchOptionalJson(path) {
  return fetchJson("GET", path).catch((error) => {
    if (!(error instanceof ApiError && ABSENCE_CODES.includes(error.code))) throw error;
  });
}

/**
 * @param {number} delayMs
 * @returns {Promise<void>}
 */
export function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
