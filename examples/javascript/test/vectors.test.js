// Offline tests against the vectors that docs/test-vectors.md and docs/formats-evidence.md publish.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { parseDocument } from '../src/encoding.js';
import { findConflict, verifyEvidence } from '../src/evidence.js';
import { createNetwork, verifyPossession } from '../src/genesis.js';
import { isPaid, verifyReceipt } from '../src/receipt.js';
import { signDeposit, signTransfers } from '../src/transaction.js';
import { assertTamperingFails } from './tamper.js';

const readRepositoryFile = (path) => readFileSync(new URL(`../../../${path}`, import.meta.url), 'utf8');
const readTestDocument = (name) => parseDocument(readRepositoryFile(`verify/testdata/${name}.json`));

const vectorPage = readRepositoryFile('docs/test-vectors.md');
const [genesis, receipt, secondaryReceipt] = [...vectorPage.matchAll(/```json\n(.*?)```/gs)].map((match) => parseDocument(match[1]));
const vectors = Object.fromEntries([...vectorPage.matchAll(/^(\w+) = ([0-9a-f]+)$/gm)].map((match) => match.slice(1)));
const network = createNetwork(genesis);
const signer = { member: 'member-0', secretKey: vectors.member_0_seed };
const expiry = Date.parse('2026-01-01T00:05:00Z');
const invoice = { id: 'invoice-1', from: 'member-0', to: 'member-1/3', amount: '12.50', memo: 'Café', secondaryIds: ['order-7'] };

test('genesis has the published hash and valid proofs of possession', () => {
  assert.equal(network.genesisHash, vectors.genesis_hash);
  const readers = { decryption_keys: { 'member-0': genesis.cooperative_key }, owner_holders: { 'member-0': [genesis.cooperative_key] } };
  assert.equal(createNetwork({ ...genesis, ...readers }).genesisHash, vectors.genesis_with_readers_hash);
  verifyPossession(network);
  const validators = [{ ...genesis.validators[0], key: genesis.validators[1].key }];
  assert.throws(() => verifyPossession(createNetwork({ ...genesis, validators })), /invalid proof_of_possession/);
});

test('signed transactions equal the published bytes', () => {
  const overdraft = { id: 'invoice-2', from: 'member-0/1', to: 'member-1', amount: '184467440737095516.15' };
  assert.equal(
    signTransfers(network, signer, expiry, [invoice, overdraft]).toString('hex'),
    vectors.invoice_transaction_body + vectors.invoice_transaction_signature,
  );
  const deposit = { id: 'deposit-1', validator: 0, fromNumber: 2, amount: '400.00' };
  assert.equal(signDeposit(network, signer, expiry, deposit).toString('hex'), vectors.deposit_transaction);
});

test('a malformed transfer is not signed', () => {
  for (const [change, expectedError] of [
    [{ amount: '12.5' }, /2 decimals/],
    [{ amount: '0.00' }, /not positive/],
    [{ amount: '184467440737095516.16' }, /not a u64/],
    [{ from: 'member-1' }, /does not belong/],
    [{ to: 'member-1/03' }, /not an account/],
    [{ id: 'a\nb' }, /control characters/],
    [{ memo: 'é'.repeat(141) }, /140 code points/],
    [{ secondaryIds: ['invoice-1'] }, /repeats another ID/],
    [{ secondaryIds: ['a', 'b', 'c', 'd'] }, /at most 3/],
    [{ memo: '\ud800' }, /not Unicode text/],
  ]) {
    assert.throws(() => signTransfers(network, signer, expiry, [{ ...invoice, ...change }]), expectedError);
  }
});

test('the published receipt verifies, and fails with a field changed', () => {
  const verifyPublishedReceipt = () => verifyReceipt(network, receipt);
  // The era proof covers each field of a finality proof, with fewer pairings per change.
  assertTamperingFails(receipt, verifyPublishedReceipt, ['header', 'link', 'eras']);
  assertTamperingFails(receipt.eras, verifyPublishedReceipt);
});

test('each receipt of an open payment verifies, covers its fields, and is a payment only once settled', () => {
  const { genesis: openGenesis, transaction, expiry: openExpiry, receipts } = readTestDocument('open-payments');
  const openNetwork = createNetwork(openGenesis);
  for (const published of receipts) {
    assertTamperingFails(published, (document) => verifyReceipt(openNetwork, document), ['finality', 'path', 'height', 'block_time']);
    assert.throws(() => verifyReceipt(openNetwork, published, { ...published, kind: undefined }));
    if (published.status === 'settled') continue;
    assert.throws(() => verifyReceipt(openNetwork, { ...published, status: 'settled', reason: undefined, reason_code: undefined }));
  }
  assert.deepEqual(receipts.filter(isPaid).map(({ id }) => id), ['accepted']);
  const opened = receipts.filter(({ height, secondary_id: secondaryId }) => height === 1 && !secondaryId);
  opened[0] = { ...opened[0], secondaryIds: ['alias'] };
  assert.equal(signTransfers(openNetwork, signer, Date.parse(openExpiry), opened).toString('base64'), transaction);
});

test('the receipt of a secondary ID proves its transfer', () => {
  const complete = { ...secondaryReceipt, finality: receipt.finality, eras: receipt.eras };
  verifyReceipt(network, complete, invoice);
  for (const change of [{ secondary_id: 'order-8' }, { secondary_id: undefined }, { id: 'invoice-2' }]) {
    assert.throws(() => verifyReceipt(network, { ...complete, ...change }), /not in block 2/);
  }
});

test('a network before version 5 gets the legacy format', () => {
  const signed = signTransfers(network, signer, expiry, [{ ...invoice, secondaryIds: [] }], 4);
  assert.equal(signed.toString('hex'), vectors.legacy_invoice_transaction);
  assert.throws(() => signTransfers(network, signer, expiry, [invoice], 4), /need protocol version 5/);
});

test('a receipt fails with a missing or added part, for another transfer, or on another network', () => {
  const certificates = receipt.finality.certificates.slice(0, 1);
  for (const [change, expectedError] of [
    [{ eras: [] }, /outside era 0/],
    [{ finality: { ...receipt.finality, certificates } }, /at least 2 certificates/],
    [{ finality: { ...receipt.finality, ancestors: [receipt.finality.header] } }, /not the parent/],
    [{ path: receipt.path.slice(1) }, /does not have 2 elements/],
    [{ status: 'rejected', reason: 'insufficient_funds' }, /not in block 2/],
    [{ Amount: '99.00' }, /unknown key/],
  ]) {
    assert.throws(() => verifyReceipt(network, { ...receipt, ...change }), expectedError);
  }
  assert.throws(() => verifyReceipt(network, receipt, { ...invoice, amount: '12.51' }), /another transfer/);
  assert.throws(() => verifyReceipt(createNetwork({ ...genesis, unbonding_blocks: 1 }), receipt), /invalid signature/);
});

test('a repeated key is rejected', () => {
  assert.throws(() => parseDocument('{"amount": "99.00", "\\u0061mount" : "12.50"}'), /repeats a key/);
  assert.deepEqual(parseDocument('{"memo": "\\"memo\\": \\\\"}'), { memo: '"memo": \\' });
});

test('the published evidence records verify, and fail with a field changed', () => {
  const evidenceNetwork = createNetwork(readTestDocument('genesis'));
  const verifyRecord = (record) => verifyEvidence(evidenceNetwork, record);
  assertTamperingFails(readTestDocument('evidence'), verifyRecord);
  // This record has a cosigner without a proof of possession, so it needs a checkpoint.
  assert.throws(() => verifyRecord(readTestDocument('evidence-added-key')));
});

test('documents that skip eras verify, and fail with a field changed', () => {
  const stepsNetwork = createNetwork(readTestDocument('steps/genesis'));
  const oldReceipt = readTestDocument('steps/old-receipt');
  const verifyOldReceipt = () => verifyReceipt(stepsNetwork, oldReceipt);
  assertTamperingFails(oldReceipt.steps[0], verifyOldReceipt, ['header']);
  assertTamperingFails(oldReceipt.steps.at(-1).history_path, verifyOldReceipt);
  verifyReceipt(stepsNetwork, readTestDocument('steps/new-receipt'));
  assertTamperingFails(readTestDocument('steps/evidence'), (record) => verifyEvidence(stepsNetwork, record), ['evidence', 'finality', 'steps']);
});

test('only double and surround votes conflict', () => {
  const createLink = (source, target, hashDigit = '0') => ({
    source: { round: String(source), hash: '0'.repeat(64) },
    target: { round: String(target), hash: hashDigit.repeat(64) },
  });
  const maxRound = 2n ** 64n - 1n;
  for (const [first, second, expected] of [
    [createLink(1, 4), createLink(1, 4), undefined],
    [createLink(1, 4), createLink(1, 6), undefined],
    [createLink(1, 4), createLink(2, 6), undefined],
    [createLink(1, 4), createLink(1, 4, '1'), 'double_vote'],
    [createLink(0, maxRound), createLink(1, maxRound - 1n), 'surround_vote'],
  ]) {
    assert.equal(findConflict(first, second), expected);
    assert.equal(findConflict(second, first), expected);
  }
});

test('the hash of a successor genesis covers its retired vote keys', () => {
  const genesis = JSON.parse(readRepositoryFile('types/testdata/successor-version3.json'));
  assert.equal(createNetwork(genesis).genesisHash, '306a43e07b433ee2c4dcb53dbaecbe88288833d8ef4efa6ce2cb1b0d9f36815f');
  genesis.version = 4;
  genesis.predecessor.retired_vote_keys = [genesis.validators[0].key];
  assert.equal(createNetwork(genesis).genesisHash, 'c3ceff16999427fa859dc5839b390c050df6e5bf67582d63cbafebac65bd7dcc');
});
