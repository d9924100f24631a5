// Encodes and signs transactions. Signing needs no connection to a node.
import { ed25519 } from '@noble/curves/ed25519.js';
import {
  concatBytes, encodeBytes32, encodeDomain, encodeText16, encodeText32, encodeText8,
  encodeU16, encodeU32, encodeU64, encodeU8, requireCondition, requireMatch,
} from './encoding.js';
import { parseTime } from './genesis.js';

const FORMAT_LEGACY_TRANSFERS = 1;
const FORMAT_OPERATION = 3;
const FORMAT_ITEMS = 4;
const FIRST_VERSION_WITH_KINDS = 5;
export const KIND_SECONDARY_ID = 4;
// The kinds with the fields of a transfer. A plain one has no name. Without `isPayment`, the amount is zero.
const KINDS = new Map([
  [undefined, { code: 1, isPayment: true, terms: [] }],
  ['hold', { code: 5, isPayment: true, terms: ['deadline'], openStatus: 'reserved' }],
  ['queued_transfer', { code: 6, isPayment: true, terms: ['deadline', 'priority'], openStatus: 'queued' }],
  ['accept', { code: 7, terms: [] }],
  ['reject', { code: 8, terms: ['reason_code'] }],
  ['cancel', { code: 9, terms: [] }],
  ['recall', { code: 10, terms: ['reason_code'] }],
  ['recall_refusal', { code: 11, terms: ['reason_code'] }],
]);
const TERM_ENCODERS = {
  deadline: (text) => encodeU64(parseTime(text)),
  priority: (value = 0) => encodeU8(value),
  reason_code: (text) => Buffer.from(requireMatch(text, /^[A-Z0-9]{1,4}$/, 'a reason code')[0].padEnd(4, '\0')),
};
const MAX_SECONDARY_IDS = 3;
const MAX_TRANSFER_COUNT = 1024;
const MAX_ID_BYTES = 64;
const MAX_MEMO_CODE_POINTS = 140;

/** Parses "name/number" or "name". */
export function parseAccount(text) {
  const [, member, number = 0] = requireMatch(text, /^([a-z0-9][a-z0-9_-]{0,31})(?:\/(0|[1-9]\d{0,9}))?$/, 'an account');
  return { member, number: Number(number) };
}

/** Returns the element of KINDS for a transfer or a receipt. */
export function getKind({ kind }) {
  requireCondition(KINDS.has(kind), `kind ${JSON.stringify(kind)} is unknown`);
  return KINDS.get(kind);
}

/** Returns the bytes that follow those of encodeTransfer. They are signed, but do not identify the item. */
export function encodeTerms(transfer) {
  const { terms } = getKind(transfer);
  for (const name of Object.keys(TERM_ENCODERS)) {
    requireCondition(terms.includes(name) || transfer[name] === undefined, `the kind ${transfer.kind ?? 'transfer'} has no ${name}`);
  }
  return concatBytes(...terms.map((name) => TERM_ENCODERS[name](transfer[name])));
}

export const encodeReasonCode = TERM_ENCODERS.reason_code;

function encodeAmount({ genesis: { decimals } }, text, isPositive = true) {
  const fraction = decimals > 0 ? `\\.\\d{${decimals}}` : '';
  requireMatch(text, new RegExp(`^(0|[1-9]\\d{0,19})${fraction}$`), `an amount with ${decimals} decimals`);
  const minorUnits = BigInt(text.replace('.', ''));
  requireCondition(minorUnits > 0 === isPositive, `amount ${text} is not ${isPositive ? 'positive' : 'zero'}`);
  return encodeU64(minorUnits);
}

export function encodeId(id) {
  requireMatch(id, /^\P{Cc}+$/u, 'an ID without control characters');
  requireCondition(Buffer.byteLength(id) <= MAX_ID_BYTES, `id exceeds ${MAX_ID_BYTES} bytes`);
  return encodeText8(id);
}

/** Returns a transfer's bytes, which are the same in a transaction and in an outcome leaf. */
export function encodeTransfer(network, member, { id, from, to, amount, memo = '', kind }) {
  const source = parseAccount(from);
  const destination = parseAccount(to);
  requireCondition(source.member === member, `account ${from} does not belong to member ${JSON.stringify(member)}`);
  requireCondition([...memo].length <= MAX_MEMO_CODE_POINTS, `memo exceeds ${MAX_MEMO_CODE_POINTS} code points`);
  return concatBytes(
    encodeId(id), encodeU32(source.number), encodeText8(destination.member), encodeU32(destination.number),
    encodeAmount(network, amount, getKind({ kind }).isPayment ?? false), encodeText16(memo),
  );
}

/** Reports whether two transfers or receipts of `member` are the same item. A hold is never the same as a plain transfer. */
export function isSameItem(network, member, left, right) {
  return left.kind === right.kind && encodeTransfer(network, member, left).equals(encodeTransfer(network, member, right));
}

function signTransaction(network, { member, secretKey }, expiry, format, items) {
  const seed = encodeBytes32(secretKey);
  const body = concatBytes(
    encodeU8(format), ed25519.getPublicKey(seed), encodeText8(member), encodeU64(expiry), encodeU16(items.length), ...items,
  );
  const message = concatBytes(encodeDomain('transaction'), encodeBytes32(network.genesisHash), body);
  return concatBytes(body, ed25519.sign(message, seed));
}

/** Returns the items of a transfer, each with its kind. */
function encodeItems(network, member, transfer) {
  const { id, secondaryIds = [] } = transfer;
  requireCondition(secondaryIds.length <= MAX_SECONDARY_IDS, `a transfer has at most ${MAX_SECONDARY_IDS} secondary IDs`);
  requireCondition(new Set([id, ...secondaryIds]).size === 1 + secondaryIds.length, 'a secondary ID repeats another ID of its transfer');
  return [
    concatBytes(encodeU8(getKind(transfer).code), encodeTransfer(network, member, transfer), encodeTerms(transfer)),
    ...secondaryIds.map((secondaryId) => concatBytes(encodeU8(KIND_SECONDARY_ID), encodeId(secondaryId))),
  ];
}

/**
 * Signs `transfers`, each {id, from, to, amount, memo, secondaryIds}, with a kind and its terms as in a receipt. `signer` is {member, secretKey}, and `expiry`
 * is in Unix milliseconds, at most 5 minutes ahead. `version` is the network's present protocol version.
 */
export function signTransfers(network, signer, expiry, transfers, version = FIRST_VERSION_WITH_KINDS) {
  const count = transfers.length;
  requireCondition(count >= 1 && count <= MAX_TRANSFER_COUNT, `got ${count} transfers, expected 1 to ${MAX_TRANSFER_COUNT}`);
  const items = transfers.flatMap((transfer) => encodeItems(network, signer.member, transfer));
  if (version >= FIRST_VERSION_WITH_KINDS) return signTransaction(network, signer, expiry, FORMAT_ITEMS, items);
  requireCondition(items.length === count && !transfers.some(({ kind }) => kind), `secondary IDs and kinds need protocol version ${FIRST_VERSION_WITH_KINDS}`);
  return signTransaction(network, signer, expiry, FORMAT_LEGACY_TRANSFERS, items.map((item) => item.subarray(1)));
}

/** Signs an operation that adds `amount` from account `fromNumber` to the deposit of `validator`. */
export function signDeposit(network, signer, expiry, { id, validator, fromNumber, amount }) {
  const details = concatBytes(encodeText32('deposit'), encodeU32(validator), encodeU32(fromNumber), encodeAmount(network, amount));
  return signTransaction(network, signer, expiry, FORMAT_OPERATION, [concatBytes(encodeId(id), encodeU16(details.length), details)]);
}
