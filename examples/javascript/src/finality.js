// Headers and finality proofs. A validator set is {era, members}, where members maps an index
// to {index, key, stake}.
import {
  computeHash, concatBytes, createLayoutEncoder, createListEncoder, encodeBoolean, encodeBytes32,
  encodeBytes48, encodeDecimalU64, encodeU32, encodeU64, encodeU8, requireCondition, requireKnownKeys,
} from './encoding.js';
import { getRounds, verifyAggregate } from './votes.js';

const VIEWS_PER_ERA = 5_000_000_000n;
const ROUNDS_PER_ERA = 2n * VIEWS_PER_ERA;
const MAX_ANCESTOR_COUNT = 64;

const VERSION_1_HEADER_FIELDS = {
  height: encodeU64,
  slot: encodeU64,
  view: encodeDecimalU64,
  parent_hash: encodeBytes32,
  source_round: encodeDecimalU64,
  parent_state_root: encodeBytes32,
  votes_hash: encodeBytes32,
  transactions_hash: encodeBytes32,
  results_hash: encodeBytes32,
  outcome_root: encodeBytes32,
  outcome_count: encodeU32,
  ends_era: encodeBoolean,
  next_set_hash: encodeBytes32,
  keys_hash: encodeBytes32,
};

const encodeVersion1Header = createLayoutEncoder(VERSION_1_HEADER_FIELDS);
const encodeVersionedHeader = createLayoutEncoder({
  version: encodeU8,
  ...VERSION_1_HEADER_FIELDS,
  history_root: (root) => (root === undefined ? Buffer.alloc(32) : encodeBytes32(root)),
  turnover: (turnover = '0') => encodeDecimalU64(turnover),
  anchor_height: (height = 0) => encodeU64(height),
});
const encodeHeader = (header) => (header?.version === undefined ? encodeVersion1Header(header) : encodeVersionedHeader(header));

const encodeMembers = createListEncoder(createLayoutEncoder({ index: encodeU32, key: encodeBytes48, stake: encodeDecimalU64 }));

export const hashHeader = (header) => computeHash('header', encodeHeader(header));

export const getEra = (header) => BigInt(header.view) / VIEWS_PER_ERA;

export function hashSet(set) {
  const members = [...set.members.values()].sort((first, second) => first.index - second.index);
  return computeHash('validator-set', concatBytes(encodeU64(set.era), encodeMembers(members)));
}

export const sumStake = (members) => members.reduce((sum, member) => sum + BigInt(member.stake), 0n);

function verifyCertificate(network, set, certificate) {
  const signers = verifyAggregate(network, certificate, (index) => set.members.get(index)?.key);
  const signedStake = sumStake(signers.map((index) => set.members.get(index)));
  const totalStake = sumStake([...set.members.values()]);
  requireCondition(3n * signedStake >= 2n * totalStake, `signed stake ${signedStake} is below two thirds of ${totalStake}`);
  for (const round of getRounds(certificate.link)) {
    requireCondition(round / ROUNDS_PER_ERA === set.era, `round ${round} is outside era ${set.era}`);
  }
}

function verifyCertificateChain(network, set, header, certificates) {
  const blockHash = hashHeader(header);
  const view = BigInt(header.view);
  requireCondition(view / VIEWS_PER_ERA === set.era, `view ${view} is outside era ${set.era}`);
  requireCondition(certificates?.length >= 2, 'a finality proof needs at least 2 certificates');

  let expectedSource = { round: header.source_round, hash: header.parent_hash };
  certificates.forEach((certificate, index) => {
    const { source, target } = certificate.link;
    const [sourceRound, targetRound] = getRounds(certificate.link);
    const isLast = index === certificates.length - 1;
    requireCondition(source.round === expectedSource.round && source.hash === expectedSource.hash, `certificate ${index} has the wrong source`);
    requireCondition(target.hash === blockHash, `certificate ${index} does not target block ${blockHash}`);
    requireCondition(index > 0 || targetRound === 2n * view, `the first target round ${targetRound} is not twice view ${view}`);
    requireCondition(isLast ? targetRound === sourceRound + 1n : targetRound % 2n === 0n, `certificate ${index} has the wrong target round`);
    expectedSource = target;
  });
  for (const certificate of certificates) verifyCertificate(network, set, certificate);
}

/** Verifies `proof` under `set`, and returns the proven header. */
export function verifyFinalityProof(network, set, proof) {
  verifyCertificateChain(network, set, proof.header, proof.certificates);
  return verifyAncestors(proof);
}

/** Returns the proven header of a proof whose `header` is known to be final. */
export function verifyAncestors(proof) {
  requireKnownKeys(proof, ['ancestors', 'header', 'certificates']);
  const ancestors = proof.ancestors ?? [];
  requireCondition(ancestors.length <= MAX_ANCESTOR_COUNT, `the proof has more than ${MAX_ANCESTOR_COUNT} ancestors`);
  return ancestors.reduceRight((child, parent) => {
    requireCondition(hashHeader(parent) === child.parent_hash, `an ancestor is not the parent of block ${child.height}`);
    return parent;
  }, proof.header);
}

/** Returns the members of `set` after `changes`. */
export function applyChanges(set, changes) {
  encodeMembers(changes); // Rejects malformed changes, including removals, which no hash covers.
  const members = new Map(set.members);
  let previousIndex = -1;
  for (const change of changes ?? []) {
    const { index, key, stake } = change;
    const current = members.get(index);
    requireCondition(index > previousIndex, `the change of validator ${index} is out of order`);
    if (stake === '0') {
      requireCondition(current?.key === key, `removed validator ${index} is not in the set`);
      members.delete(index);
    } else {
      requireCondition(current?.key !== key || current.stake !== stake, `the change of validator ${index} has no effect`);
      members.set(index, change);
    }
    previousIndex = index;
  }
  return members;
}
