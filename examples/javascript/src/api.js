// The HTTP API. A node is {url, token}. Nothing that it answers is trusted until its proof is verified.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseDocument } from './encoding.js';
import { verifyReceipt } from './receipt.js';
import { signTransfers } from './transaction.js';

const EXPIRY_MS = 60_000;
const SUBMIT_WAIT_MS = 6000;
const REQUEST_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 500;
const RETRY_TIMEOUT_MS = 90_000;

/** An RFC 9457 problem document, with its stable `code` and its HTTP `status`. */
export class ProblemError extends Error {
  constructor({ code, status, detail }) {
    super(`${code}: ${detail}`);
    Object.assign(this, { code, status });
  }
}

/** Sends a GET, or a POST if `body` is given, and returns the response's JSON. */
export async function callNode({ url, token }, path, body) {
  const response = await fetch(new URL(path, url), {
    method: body ? 'POST' : 'GET',
    headers: { 'Content-Type': 'application/json', ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const document = parseDocument(await response.text());
  if (!response.ok) throw new ProblemError(document);
  return document;
}

/** Calls `sendRequest(node)` on the nodes in rotation until it succeeds or fails permanently. */
async function retryRequest(nodes, sendRequest) {
  const deadline = Date.now() + RETRY_TIMEOUT_MS;
  for (let attempt = 0; ; attempt++) {
    try {
      return await sendRequest(nodes[attempt % nodes.length]);
    } catch (error) {
      if (error instanceof ProblemError && error.status < 500 && error.status !== 429) throw error;
      if (Date.now() > deadline) throw new Error(`the outcome is not known yet; retry with the same ID (${error.message})`);
    }
    await sleep(RETRY_INTERVAL_MS);
  }
}

/** Sends a one-item transaction until its status is final, and returns the node's unverified outcome. */
export function submitTransaction(nodes, transaction) {
  return retryRequest(nodes, async (node) => {
    const request = { transactions: [transaction.toString('base64')], wait_ms: SUBMIT_WAIT_MS };
    const { results: [result] } = await callNode(node, '/v1/transactions', request);
    const outcome = result.error ? result : result.outcomes[0];
    if (outcome.error) throw new ProblemError(outcome.error);
    if (outcome.status === 'pending') throw new Error('the transaction is pending');
    return outcome;
  });
}

/**
 * Signs and submits `transfer`, and returns its verified receipt, whose status is "settled" or "rejected".
 * After an error the transfer may still settle: call this again with the same ID, which pays at most once.
 */
export async function sendTransfer(network, nodes, signer, transfer) {
  const outcome = await submitTransaction(nodes, signTransfers(network, signer, Date.now() + EXPIRY_MS, [transfer]));
  if (outcome.status === 'expired') throw new Error('the transaction expired; retry with the same ID');
  const receipt = await retryRequest(nodes, async (node) => {
    const response = await callNode(node, `/v1/members/${signer.member}/outcome?id=${encodeURIComponent(transfer.id)}`);
    if (!response.receipt) throw new Error(`${node.url} has no receipt yet`);
    return response.receipt;
  });
  verifyReceipt(network, receipt, transfer);
  return receipt;
}
