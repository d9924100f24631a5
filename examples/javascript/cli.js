// Command-line front end. Exit codes: 0 paid or valid evidence, 1 not paid or invalid, 2 usage or an unreadable file, 3 unknown outcome, 4 reserved or queued.
import { readFileSync } from 'node:fs';
import { sendTransfer, UnknownOutcomeError } from './src/api.js';
import { parseDocument } from './src/encoding.js';
import { verifyEvidence } from './src/evidence.js';
import { createNetwork, verifyPossession } from './src/genesis.js';
import { isPaid, verifyReceipt } from './src/receipt.js';
import { parseAccount } from './src/transaction.js';

const USAGE = `Usage:
  node cli.js transfer KEY_FILE ID FROM TO AMOUNT [MEMO]   print the verified receipt
  node cli.js verify FILE                                  check a receipt or an evidence record offline
  node cli.js genesis                                      check the proofs of possession, print the hash
Environment: MARROW_GENESIS (required), MARROW_NODE, MARROW_TOKEN_FILE, NODE_EXTRA_CA_CERTS`;

const { MARROW_GENESIS, MARROW_NODE = 'http://127.0.0.1:7600', MARROW_TOKEN_FILE } = process.env;

const readDocument = (path) => parseDocument(readFileSync(path, 'utf8'));

function readSecretKey(path) {
  // A pattern instead of JSON.parse, whose error messages quote the input.
  const match = readFileSync(path, 'utf8').match(/"secret_key":\s*"([0-9a-f]{64})"/);
  if (!match) throw new Error(`${path} is not an unencrypted key file`);
  return match[1];
}

class OpenPaymentError extends Error {}

function requirePaid(receipt) {
  const { status, reason, kind } = receipt;
  if (status === 'reserved' || status === 'queued') throw new OpenPaymentError(`the payment was ${status}, and may or may not settle`);
  if (!isPaid(receipt)) throw new Error(`the ${kind ?? 'transfer'} was ${status}: ${reason ?? 'this receipt proves no payment'}`);
}

async function runTransfer(network, [keyPath, id, from, to, amount, memo]) {
  const token = MARROW_TOKEN_FILE && readFileSync(MARROW_TOKEN_FILE, 'utf8').trim();
  const nodes = MARROW_NODE.split(',').map((url) => ({ url: new URL(url), token }));
  const signer = { member: parseAccount(from).member, secretKey: readSecretKey(keyPath) };
  const receipt = await sendTransfer(network, nodes, signer, { id, from, to, amount, memo });
  const writeError = await new Promise((resolve) => {
    process.stdout.on('error', resolve).write(`${JSON.stringify(receipt, null, 2)}\n`, resolve);
  });
  requirePaid(receipt);
  // Exit code 1 would tell a script that no money has moved.
  if (writeError) throw new UnknownOutcomeError(writeError);
}

function runVerify(network, [path]) {
  const document = readDocument(path);
  if (document.type === 'evidence') {
    verifyEvidence(network, document);
    console.log(`Valid evidence: ${document.conflict} by validators [${document.offenders}]`);
  } else {
    verifyReceipt(network, document);
    console.log(`Valid receipt: ${document.amount} from ${document.from} to ${document.to} ${document.status} at height ${document.height}`);
    requirePaid(document);
  }
}

function runGenesis(network) {
  verifyPossession(network);
  console.log(network.genesisHash);
}

const COMMANDS = new Map([
  ['transfer', { runCommand: runTransfer, argumentCounts: [5, 6] }],
  ['verify', { runCommand: runVerify, argumentCounts: [1] }],
  ['genesis', { runCommand: runGenesis, argumentCounts: [0] }],
]);

const [name, ...commandArguments] = process.argv.slice(2);
const command = COMMANDS.get(name);
if (!MARROW_GENESIS || !command?.argumentCounts.includes(commandArguments.length)) {
  console.error(USAGE);
  process.exit(2);
}
try {
  await command.runCommand(createNetwork(readDocument(MARROW_GENESIS)), commandArguments);
} catch (error) {
  console.error(`Error: ${error.message}`);
  // A file that cannot be read says nothing about an earlier run.
  process.exitCode = error.syscall ? 2 : 1;
  if (error instanceof UnknownOutcomeError) process.exitCode = 3;
  if (error instanceof OpenPaymentError) process.exitCode = 4;
}
