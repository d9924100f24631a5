// The genesis file, which is the only input that a verifier trusts.
import { bls12_381 } from '@noble/curves/bls12-381.js';
import {
  computeHash, concatBytes, createLayoutEncoder, createListEncoder, encodeBoolean, encodeBytes16, encodeBytes32, encodeBytes48,
  encodeBytes96, encodeDecimalU64, encodeText32, encodeU32, encodeU64, encodeU8, requireCondition, requireMatch,
} from './encoding.js';

const POSSESSION_CIPHERSUITE = 'BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_';

/** Returns the Unix milliseconds of an RFC 3339 time. */
export function parseTime(text) {
  requireMatch(text, /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d{1,3})?(Z|[+-]\d\d:\d\d)$/, 'an RFC 3339 time');
  return Date.parse(text);
}

const VERSION_1_MEMBER_FIELDS = {
  name: encodeText32,
  owner_key: encodeBytes32,
  payment_keys: createListEncoder(encodeBytes32),
  account_count: encodeU32,
  balance_minor_units: encodeDecimalU64,
  other_balance_minor_units: encodeDecimalU64,
};

const RESTRICTION_FIELDS = {
  key_limits: createListEncoder(createLayoutEncoder({
    key: encodeBytes32,
    accounts: createListEncoder(createLayoutEncoder({ first: encodeU32, last: encodeU32 })),
    max_per_transfer_minor_units: (amount) => encodeDecimalU64(amount ?? '0'),
    max_per_day_minor_units: (amount) => encodeDecimalU64(amount ?? '0'),
  })),
  suspended: (flag) => encodeBoolean(flag ?? false),
  sponsored: (flag) => encodeBoolean(flag ?? false),
};

const encodeVersion2Member = createLayoutEncoder({ ...VERSION_1_MEMBER_FIELDS, ...RESTRICTION_FIELDS });

const encodePredecessor = createLayoutEncoder({
  genesis_hash: encodeBytes32,
  height: encodeU64,
  block_hash: encodeBytes32,
  balances_hash: encodeBytes32,
  ids_hash: encodeBytes32,
  treasury_account_count: encodeU32,
  treasury_payment_keys: createListEncoder(encodeBytes32),
  treasury_restrictions: createLayoutEncoder(RESTRICTION_FIELDS),
  observers: createListEncoder(createLayoutEncoder({
    member: encodeText32,
    transport_key: encodeBytes32,
    addresses: createListEncoder(encodeText32),
  })),
  retired_vote_keys: (keys) => (keys?.length ? createListEncoder(encodeBytes48)(keys) : new Uint8Array()),
});

const VERSION_1_FIELDS = {
  version: encodeU32,
  time: (text) => encodeU64(parseTime(text)),
  slot_milliseconds: encodeU32,
  decimals: encodeU8,
  transaction_scheme: encodeText32,
  vote_scheme: encodeText32,
  unbonding_blocks: encodeU64,
  max_block_bytes: encodeU32,
  max_block_signatures: encodeU32,
  max_block_transfers: encodeU32,
  max_opened_accounts: encodeU32,
  min_deposit_minor_units: encodeDecimalU64,
  max_deposit_minor_units: encodeDecimalU64,
  max_member_deposit_minor_units: encodeDecimalU64,
  block_reward_minor_units: encodeDecimalU64,
  reward_interval_blocks: encodeU64,
  cooperative_key: encodeBytes32,
  treasury_balance_minor_units: encodeDecimalU64,
  members: createListEncoder(createLayoutEncoder(VERSION_1_MEMBER_FIELDS)),
  validators: createListEncoder(createLayoutEncoder({
    member: encodeText32,
    key: encodeBytes48,
    proof_of_possession: encodeBytes96,
    transport_key: encodeBytes32,
    addresses: createListEncoder(encodeText32),
    deposit_minor_units: encodeDecimalU64,
  })),
};

const VERSION_2_FIELDS = {
  ...VERSION_1_FIELDS,
  members: createListEncoder(encodeVersion2Member),
  currency: (code) => encodeText32(code ?? ''),
  proposal_blocks: (count) => encodeU64(count ?? 0),
  owner_key_delay_blocks: (count) => encodeU64(count ?? 0),
};

const encodeOptionalPredecessor = (predecessor) => (predecessor === undefined ? new Uint8Array() : encodePredecessor(predecessor));

const encodeVersion2Genesis = createLayoutEncoder({ ...VERSION_2_FIELDS, predecessor: encodeOptionalPredecessor });

const DEFAULT_MASS_RESTART_PERCENT = 95;

const encodeVersion5Fields = createLayoutEncoder({
  ...VERSION_2_FIELDS,
  archive_nodes: createListEncoder(createLayoutEncoder({ node: encodeU32, failure_domain: encodeText32 })),
  version5_time: (text) => encodeU64(text === undefined ? 0 : parseTime(text)),
  mass_restart_percent: (percent) => encodeU64(percent ?? DEFAULT_MASS_RESTART_PERCENT),
});

const encodeIncarnation = ({ incarnation = '0'.repeat(32) }) => encodeBytes16(incarnation);

const omitIncarnation = (validator) => Object.fromEntries(Object.entries(validator).filter(([name]) => name !== 'incarnation'));

const encodeVersion5Genesis = ({ predecessor, validators, ...fields }) => concatBytes(
  encodeVersion5Fields({ ...fields, validators: validators.map(omitIncarnation) }),
  ...validators.map(encodeIncarnation),
  encodeOptionalPredecessor(predecessor));

const GENESIS_ENCODERS = new Map([
  [1, createLayoutEncoder(VERSION_1_FIELDS)], [2, encodeVersion2Genesis], [3, encodeVersion2Genesis], [4, encodeVersion2Genesis],
  [5, encodeVersion5Genesis], [6, encodeVersion5Genesis],
]);

function hashGenesis(encodeGenesis, genesis) {
  const { decryption_keys = {}, owner_holders = {}, ...fields } = genesis;
  const [keys, holders] = [decryption_keys, owner_holders].map((byName) => new Map(Object.entries(byName)));
  const hash = computeHash('genesis', encodeGenesis(fields));
  if (keys.size + holders.size === 0) return hash;
  const names = ['treasury', ...genesis.members.map(({ name }) => name)];
  for (const name of [...keys.keys(), ...holders.keys()]) requireCondition(names.includes(name), `the genesis has no member ${name}`);
  return computeHash('genesis-readers', concatBytes(encodeBytes32(hash), ...names.flatMap((name) => [
    encodeBytes32(keys.get(name) ?? '0'.repeat(64)), createListEncoder(encodeBytes32)(holders.get(name) ?? []),
  ])));
}

/** Returns the network, {genesis, genesisHash}, that the other functions take. */
export function createNetwork(genesis) {
  const encodeGenesis = GENESIS_ENCODERS.get(genesis.version);
  requireCondition(encodeGenesis, `genesis version is ${genesis.version}, expected one of ${[...GENESIS_ENCODERS.keys()]}`);
  const genesisHash = hashGenesis(encodeGenesis, genesis);
  for (const [name, expected] of Object.entries({ transaction_scheme: 'ed25519-zip215', vote_scheme: 'bls12-381-pop' })) {
    requireCondition(genesis[name] === expected, `genesis ${name} is ${genesis[name]}, expected ${expected}`);
  }
  return { genesis, genesisHash };
}

/** Verifies the founders' proofs of possession. Call it once, when you first accept a genesis file. */
export function verifyPossession({ genesis }) {
  genesis.validators.forEach((validator, index) => verifyKeyPossession(index, validator.key, validator.proof_of_possession));
}

export function verifyKeyPossession(index, key, proof) {
  const bls = bls12_381.longSignatures;
  const isValid = bls.verify(encodeBytes96(proof), bls.hash(encodeBytes48(key), POSSESSION_CIPHERSUITE), encodeBytes48(key));
  requireCondition(isValid, `validator ${index} has an invalid proof_of_possession`);
}
