// Tests against a new, running devnet of at least 4 validators, whose stakes nothing else changes. MARROW_DEVNET is its directory, and
// marrow and marrow-lab must be on PATH. The last test gets validator 1 slashed.
import assert from 'node:assert/strict';
import { execFileSync, spawnSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { callNode, sendTransfer, submitTransaction, UnknownOutcomeError } from '../src/api.js';
import { parseDocument } from '../src/encoding.js';
import { verifyEvidence } from '../src/evidence.js';
import { createNetwork } from '../src/genesis.js';
import { verifyReceipt } from '../src/receipt.js';
import { signDeposit } from '../src/transaction.js';
import { assertTamperingFails } from './tamper.js';

assert.ok(process.env.MARROW_DEVNET, 'set MARROW_DEVNET to the directory of a running devnet');
const resolvePath = (path) => join(process.env.MARROW_DEVNET, path);
const readDocument = (path) => parseDocument(readFileSync(resolvePath(path), 'utf8'));

const devnet = readDocument('devnet.json');
const network = createNetwork(readDocument(devnet.genesis));
const nodes = devnet.nodes.map((node) => ({ url: node.api }));
const [payer, payee] = devnet.members.map(({ name, key }) => ({ member: name, secretKey: readDocument(key).secret_key }));
const createTransfer = (id, amount = '12.50') => ({ id, from: payer.member, to: `${payee.member}/1`, amount, memo: 'Café ☕' });

function runProgram(program, ...programArguments) {
  const env = { ...process.env, MARROW_GENESIS: resolvePath(devnet.genesis), MARROW_NODE: nodes[0].url };
  return spawnSync(program, programArguments, { env, encoding: 'utf8' });
}

const runCli = (...cliArguments) => runProgram(process.execPath, fileURLToPath(new URL('../cli.js', import.meta.url)), ...cliArguments);

function signVote(validator, { source, target }) {
  const { link, signers, signature } = JSON.parse(execFileSync('marrow-lab', [
    'sign-vote', '--home', resolvePath(devnet.nodes[validator].home),
    '--source-round', source.round, '--source-hash', source.hash, '--target-round', target.round, '--target-hash', target.hash,
  ]));
  return { link, signers, signature };
}

test('cli.js settles a transfer, and both verifiers accept its receipt', () => {
  const transfer = runCli('transfer', resolvePath(devnet.members[0].key), 'cli & co/1', payer.member, payee.member, '7.25');
  assert.equal(transfer.status, 0, transfer.stderr);
  const receiptPath = resolvePath('javascript-receipt.json');
  writeFileSync(receiptPath, transfer.stdout);
  assert.match(runCli('verify', receiptPath).stdout, /^Valid receipt: 7.25 .* settled/);
  assert.equal(runProgram('marrow', 'verify', receiptPath).status, 0);
  writeFileSync(receiptPath, transfer.stdout.replace('"7.25"', '"72.50"'));
  assert.equal(runCli('verify', receiptPath).status, 1);
});

test('an ID has one outcome', async () => {
  const first = await sendTransfer(network, nodes, payer, createTransfer('repeated'));
  const second = await sendTransfer(network, nodes.slice(1), payer, createTransfer('repeated'));
  assert.deepEqual([second.status, second.height, second.index], ['settled', first.height, first.index]);
  await assert.rejects(sendTransfer(network, nodes, payer, createTransfer('repeated', '1.00')), { code: 'id_conflict' });
});

test('a refusal, an expiry or an invalid receipt of a settled transfer is an unknown outcome', async (context) => {
  const fetchResponse = fetch;
  const error = { code: 'unknown_account', status: 404, detail: 'forged' };
  const forgeries = [
    ['/v1/transactions', () => ({ results: [{ error }] })],
    ['/v1/transactions', () => ({ results: [{ outcomes: [{ status: 'expired' }] }] })],
    ['/outcome', ({ receipt }) => ({ receipt: { ...receipt, amount: '1.00' } })],
  ];
  for (const [suffix, forgeResponse] of forgeries) {
    const { mock } = context.mock.method(globalThis, 'fetch', async (url, options) => {
      const response = await fetchResponse(url, options);
      return url.pathname.endsWith(suffix) ? Response.json(forgeResponse(await response.json())) : response;
    });
    await assert.rejects(sendTransfer(network, nodes, payer, createTransfer('forged')), UnknownOutcomeError);
    mock.restore();
  }
  assert.equal((await sendTransfer(network, nodes, payer, createTransfer('forged'))).status, 'settled');
});

test('a failure before the submission is an unknown outcome, and a node of another network is skipped', async (context) => {
  const fetchResponse = fetch;
  const [foreign, refusing] = ['foreign', 'refusing'].map((name) => ({ url: `http://${name}.invalid` }));
  context.mock.method(globalThis, 'fetch', async (url, options) => {
    if (url.origin === refusing.url) return Response.json({ code: 'unauthorized', status: 401 }, { status: 401 });
    if (url.origin !== foreign.url) return fetchResponse(url, options);
    return Response.json({ code: 'unknown_member', status: 404 }, { status: 404, headers: { 'Marrow-Genesis-Hash': '00'.repeat(32) } });
  });
  assert.equal((await sendTransfer(network, [foreign, ...nodes], payer, createTransfer('failover'))).status, 'settled');
  for (const node of [foreign, refusing]) await assert.rejects(sendTransfer(network, [node], payer, createTransfer('failover')), UnknownOutcomeError);
});

test('a receipt that cannot be written is an unknown outcome', () => {
  const cliPath = fileURLToPath(new URL('../cli.js', import.meta.url));
  const transfer = [cliPath, 'transfer', resolvePath(devnet.members[0].key), 'full-disk', payer.member, payee.member, '1.00'];
  assert.equal(runProgram('sh', '-c', '"$@" >/dev/full', 'sh', process.execPath, ...transfer).status, 3);
});

test('a rejection has a receipt, which needs a quorum', async () => {
  const receipt = await sendTransfer(network, nodes, payer, createTransfer('overdraft', '184467440737095516.15'));
  assert.equal(receipt.reason, 'insufficient_funds');
  writeFileSync(resolvePath('rejection.json'), JSON.stringify(receipt));
  assert.match(runCli('verify', resolvePath('rejection.json')).stderr, /was rejected/);
  receipt.finality.certificates = receipt.finality.certificates.map((certificate) => signVote(1, certificate.link));
  assert.throws(() => verifyReceipt(network, receipt), /below two thirds/);
});

test('a hold is no payment until its payee accepts it', async () => {
  const hold = { ...createTransfer('hold'), kind: 'hold', deadline: new Date(Date.now() + 60_000).toISOString() };
  const verifyInCli = (receipt) => {
    writeFileSync(resolvePath('hold.json'), JSON.stringify(receipt));
    return runCli('verify', resolvePath('hold.json')).status;
  };
  assert.equal(verifyInCli(await sendTransfer(network, nodes, payer, hold)), 4);
  await assert.rejects(sendTransfer(network, nodes, payer, createTransfer('hold')), { code: 'id_conflict' });
  const accept = { id: 'accept-hold', kind: 'accept', from: payee.member, to: payer.member, amount: '0.00', memo: hold.id };
  assert.equal(verifyInCli(await sendTransfer(network, nodes, payee, accept)), 1);
  assert.equal(verifyInCli(await sendTransfer(network, nodes, payer, hold)), 0);
});

test('a receipt verifies across an era change', async () => {
  const deposit = signDeposit(network, payee, Date.now() + 60_000, { id: 'deposit', validator: 1, fromNumber: 0, amount: '1.00' });
  assert.equal((await submitTransaction(nodes, deposit)).status, 'settled');
  const receipt = await sendTransfer(network, nodes, payer, createTransfer('next-era'));
  assert.ok(receipt.steps.length >= 1);
  assert.throws(() => verifyReceipt(network, { ...receipt, steps: receipt.steps.slice(0, -1) }), /outside era/);
});

test('evidence of a double vote verifies, as does a receipt after the removal', { timeout: 30_000 }, async (context) => {
  const source = { round: '18446744073709551614', hash: '00'.repeat(32) };
  const votes = ['aa', 'bb'].map((byte) => signVote(1, { source, target: { round: '18446744073709551615', hash: byte.repeat(32) } }));
  await callNode(nodes[0], '/v1/evidence', { votes });
  while (!(await callNode(nodes[0], '/v1/penalties')).penalties.some((penalty) => penalty.validator === 1)) {
    await sleep(100, undefined, { signal: context.signal });
  }
  const record = await callNode(nodes[0], '/v1/evidence/1');
  assert.deepEqual([record.conflict, record.offenders], ['double_vote', [1]]);
  assertTamperingFails(record, (document) => verifyEvidence(network, document));

  const receipt = await sendTransfer(network, nodes, payer, createTransfer('after-penalty'));
  assert.ok(BigInt(receipt.finality.header.view) >= 10_000_000_000n, 'the receipt is not from era 2');
});
