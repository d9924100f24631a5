// The HTTP API. A node is {url, token}. Nothing that it answers is trusted until its proof is verified.
import { setTimeout as sleep } from 'node:timers/promises';
import { parseDocument, requireCondition } from './encoding.js';
import { verifyReceipt } from './receipt.js';
import { isSameItem, signTransfers } from './transaction.js';

const PROTOCOL_VERSION = 5;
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

/** A transfer has no verified receipt. After this call or an earlier one, it may have settled, or may settle until it expires. */
export class UnknownOutcomeError extends Error {
  constructor(cause) {
    super(`the outcome is unknown; retry with the same ID (${cause.message})`, { cause });
  }
}

function throwUnknownOutcome(cause) {
  throw new UnknownOutcomeError(cause);
}

class OtherNetworkError extends Error {}

/** Returns the response and its text. Unlike that of AbortSignal.timeout, the timer keeps the process alive while `fetch` hangs. */
async function fetchText(url, options) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(new Error(`${url.origin} has not answered in time`)), REQUEST_TIMEOUT_MS);
  try {
    const response = await fetch(url, { ...options, signal: controller.signal });
    return { response, text: await response.text() };
  } finally {
    clearTimeout(timer);
  }
}

/**
 * Sends a GET, or a POST if `body` is given, and returns the response's JSON. `path` follows the path of `url`.
 * It refuses an answer that a fork disputes, and with `genesisHash` another network's node.
 */
export async function callNode({ url, token, genesisHash }, path, body) {
  const { response, text } = await fetchText(new URL(String(url).replace(/\/+$/, '') + path), {
    method: body ? 'POST' : 'GET',
    headers: {
      'Content-Type': 'application/json',
      'Marrow-Client-Version': PROTOCOL_VERSION,
      ...(token && { Authorization: `Bearer ${token}` }),
    },
    body: JSON.stringify(body),
  });
  const nodeHash = response.headers.get('Marrow-Genesis-Hash');
  if (genesisHash && nodeHash && nodeHash !== genesisHash) {
    throw new OtherNetworkError(`${url} is on another network: its genesis hash is ${nodeHash}, expected ${genesisHash}`);
  }
  const document = parseDocument(text);
  if (!response.ok) throw new ProblemError(document);
  const forkHeight = response.headers.get('Marrow-Disputed');
  if (forkHeight) throw new ProblemError({ code: 'disputed', status: 409, detail: `a fork disputes the blocks from height ${forkHeight} on` });
  return document;
}

/** The index of the node that has last succeeded, by list of nodes. The next request starts there. */
const preferredIndexes = new WeakMap();

/** Calls `sendRequest(node)` on the nodes in rotation until it succeeds or fails permanently. */
async function retryRequest(nodes, sendRequest) {
  const deadline = Date.now() + RETRY_TIMEOUT_MS;
  const foreignNodes = new Set();
  for (let index = preferredIndexes.get(nodes) ?? 0; ; index++) {
    const node = nodes[index % nodes.length];
    try {
      const result = await sendRequest(node);
      preferredIndexes.set(nodes, index);
      return result;
    } catch (error) {
      const isPermanent = error instanceof ProblemError && error.status < 500 && error.status !== 429;
      if (error instanceof OtherNetworkError) foreignNodes.add(node);
      if (isPermanent || foreignNodes.size === nodes.length || Date.now() > deadline) throw error;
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

/** Submits `signTransaction(version)`, and signs it again if protocol version 5 starts while it is pending. */
async function submitInNetworkFormat(nodes, signTransaction) {
  // This fails with client_too_old if the receipt could not be verified.
  await retryRequest(nodes, (node) => callNode(node, '/v1/protocol'));
  const { min_client_version: version } = await retryRequest(nodes, (node) => callNode(node, '/v1/status'));
  try {
    return await submitTransaction(nodes, signTransaction(version));
  } catch (error) {
    if (error.code !== 'wrong_format') throw error;
    return submitTransaction(nodes, signTransaction(PROTOCOL_VERSION));
  }
}

/** Submits a transfer, and returns the verified receipt of its ID, which may be for other content. */
async function fetchVerifiedReceipt(network, nodes, signTransaction, member, id) {
  try {
    if ((await submitInNetworkFormat(nodes, signTransaction)).status === 'expired') throw new Error('the node reports an expiry');
  } catch (error) {
    if (error.code !== 'id_conflict') throw error;
  }
  const { receipt, secondary_receipt: idReceipt = receipt } = await retryRequest(nodes, async (node) => {
    const response = await callNode(node, `/v1/members/${member}/outcome?id=${encodeURIComponent(id)}`);
    if (!response.receipt) throw new Error(`${node.url} has no receipt yet`);
    return response;
  });
  verifyReceipt(network, receipt);
  if (idReceipt !== receipt) verifyReceipt(network, idReceipt, receipt);
  requireCondition(idReceipt.member === member && (idReceipt.secondary_id ?? idReceipt.id) === id, 'the receipt is for another ID');
  return receipt;
}

/**
 * Signs and submits `transfer`, and returns its latest verified receipt. That of a plain transfer is "settled" or "rejected".
 * A node's failure, refusal or expiry has no proof, and gives an UnknownOutcomeError: call this again with the same ID,
 * which pays at most once. Any other error means invalid input, or an ID with other content.
 */
export async function sendTransfer(network, nodes, signer, transfer) {
  // Invalid input must fail before anything is sent.
  signTransfers(network, signer, Date.now(), [transfer]);
  const checkedNodes = nodes.map((node) => ({ ...node, genesisHash: network.genesisHash }));
  const signTransaction = (version) => signTransfers(network, signer, Date.now() + EXPIRY_MS, [transfer], version);
  const receipt = await fetchVerifiedReceipt(network, checkedNodes, signTransaction, signer.member, transfer.id).catch(throwUnknownOutcome);
  if (!isSameItem(network, signer.member, receipt, transfer)) {
    throw new ProblemError({ code: 'id_conflict', status: 409, detail: 'the ID has a receipt for another transfer' });
  }
  return receipt;
}
