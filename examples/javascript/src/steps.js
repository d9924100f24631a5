// Proof steps, which skip eras, and history paths. A set also has its turnover since genesis.
import { computeSha256, encodeBytes32, encodeU8, requireCondition, requireKnownKeys, requireMatch } from './encoding.js';
import { applyChanges, getEra, hashHeader, hashSet, sumStake, verifyAncestors, verifyFinalityProof } from './finality.js';
import { verifyKeyPossession } from './genesis.js';
import { getRounds, listSigners, verifyAggregate } from './votes.js';

const FULL_TURNOVER = 1_000_000_000n;
const MAX_STEP_LEAD_MILLISECONDS = 24 * 3600 * 1000;

const getNextEra = (header) => getEra(header) + BigInt(header.ends_era);

const getTurnover = (header) => (header.version === undefined ? getNextEra(header) * FULL_TURNOVER : BigInt(header.turnover ?? 0));

const getTotalStake = (set) => sumStake([...set.members.values()]);

/** Throws unless `header` can be on one chain with the earlier header that proved `set`. */
function requireLaterHeader({ header: earlier, era, turnover }, header) {
  const isLater = header.height > earlier.height && header.slot > earlier.slot && (header.version ?? 1) >= (earlier.version ?? 1);
  const anchorHeight = header.anchor_height ?? 0;
  const hasSameAnchor = earlier.height > 0 && earlier.version !== undefined && getEra(earlier) === getEra(header);
  const agreesOnAnchor = hasSameAnchor ? anchorHeight === (earlier.anchor_height ?? 0) : header.version === undefined || anchorHeight >= earlier.height;
  requireCondition(isLater && agreesOnAnchor && getEra(header) >= era && getTurnover(header) >= turnover, `block ${header.height} cannot follow block ${earlier.height}`);
}

/** Returns the set with `members` that follows the finalized `header`. */
function acceptSuccessor(set, header, members) {
  const next = { era: getNextEra(header), turnover: getTurnover(header), members, header };
  requireCondition(next.era > set.era && hashSet(next) === header.next_set_hash, `the set of era ${next.era} does not match next_set_hash`);
  const [total, nextTotal] = [set, next].map(getTotalStake);
  let scaledLoss = 0n;
  for (const { index, key, stake } of set.members.values()) {
    const nextStake = members.get(index)?.key === key ? BigInt(members.get(index).stake) : 0n;
    const difference = BigInt(stake) * nextTotal - nextStake * total;
    if (difference > 0n) scaledLoss += difference;
  }
  requireCondition((next.turnover - set.turnover) * total * nextTotal >= scaledLoss * FULL_TURNOVER, `block ${header.height} understates its turnover`);
  return next;
}

function applyEraProof(network, set, proof) {
  requireKnownKeys(proof, ['finality', 'changes']);
  requireKnownKeys(proof.finality, ['header', 'certificates']);
  const header = verifyFinalityProof(network, set, proof.finality);
  requireLaterHeader(set, header);
  requireCondition(header.ends_era, `block ${header.height} does not end era ${set.era}`);
  return acceptSuccessor(set, header, applyChanges(set, proof.changes));
}

/** Returns a function from an index to its key in `set` or in the step. */
function verifyAddedKeys(set, step) {
  const signers = new Set(listSigners(step.votes));
  const addedKeys = new Map((step.keys ?? []).map((added) => {
    requireKnownKeys(added, ['index', 'key', 'proof_of_possession']);
    if (signers.has(added.index)) verifyKeyPossession(added.index, added.key, added.proof_of_possession);
    return [added.index, added.key];
  }));
  return (index) => set.members.get(index)?.key ?? addedKeys.get(index);
}

function verifyStepVotes(network, set, { header, votes }, findKey) {
  const [source, target] = getRounds(votes.link);
  const isOwnLink = [votes.link.source.hash, votes.link.target.hash].every((hash) => hash === hashHeader(header));
  const isInEra = source >= 2n * BigInt(header.view) && getEra({ view: source / 2n }) === getEra(header);
  requireCondition(isOwnLink && isInEra && source % 2n === 0n && target === source + 1n, `the votes do not finalize block ${header.height}`);
  const signers = verifyAggregate(network, votes, findKey);
  const signedStake = sumStake(signers.map((index) => set.members.get(index)).filter(Boolean));
  const margin = getEra(header) === set.era ? 0n : getTurnover(header) - set.turnover;
  const isQuorum = 3n * FULL_TURNOVER * signedStake >= (2n * FULL_TURNOVER + 3n * margin) * getTotalStake(set);
  requireCondition(isQuorum, `the signers of block ${header.height} are no quorum of every set since era ${set.era}`);
}

function applyStep(network, set, step) {
  requireKnownKeys(step, ['header', 'votes', 'keys', 'changes', 'stakes', 'history_path']);
  requireLaterHeader(set, step.header);
  const findKey = verifyAddedKeys(set, step);
  verifyStepVotes(network, set, step, findKey);
  if (step.stakes === undefined) return step.changes === undefined ? set : acceptSuccessor(set, step.header, applyChanges(set, step.changes));
  requireCondition(step.changes === undefined, 'a step has both changes and stakes');
  return acceptSuccessor(set, step.header, new Map(step.stakes.split(',').map((element) => {
    requireMatch(element, /^\d+:\d+$/, 'of the form INDEX:STAKE');
    const [indexText, stake] = element.split(':');
    const index = Number(indexText);
    return [index, { index, key: findKey(index), stake }];
  })));
}

/** Returns the root of the RFC 6962 tree of `size` leaves that has `leaf` at `index`. */
function computeHistoryRoot(leaf, index, size, path) {
  requireCondition((size === 1) === (path.length === 0), 'history_path has the wrong length');
  if (size === 1) return leaf;
  let leftSize = 1;
  while (2 * leftSize < size) leftSize *= 2;
  const [lowerPath, sibling] = [path.slice(0, -1), encodeBytes32(path.at(-1))];
  if (index < leftSize) return computeSha256(encodeU8(1), computeHistoryRoot(leaf, index, leftSize, lowerPath), sibling);
  return computeSha256(encodeU8(1), sibling, computeHistoryRoot(leaf, index - leftSize, size - leftSize, lowerPath));
}

function verifyCommitment({ genesis }, header, { header: later, history_path: path = [] }) {
  if (hashHeader(later) === hashHeader(header) && path.length === 0) return;
  const currentSlot = Math.max(header.slot, (Date.now() - Date.parse(genesis.time)) / genesis.slot_milliseconds);
  requireCondition((later.slot - currentSlot) * genesis.slot_milliseconds <= MAX_STEP_LEAD_MILLISECONDS, `block ${later.height} is in the future`);
  const root = computeHistoryRoot(computeSha256(encodeU8(0), encodeBytes32(hashHeader(header))), header.height, later.height, path);
  requireCondition(header.height < later.height && root.toString('hex') === later.history_root, `block ${later.height} does not commit to block ${header.height}`);
}

/** Verifies `finality` from genesis, through `eras` and `steps`, and returns the proven header. */
export function verifyFinality(network, { finality, eras, steps }) {
  const founders = network.genesis.validators.map(({ key, deposit_minor_units: stake }, index) => [index, { index, key, stake }]);
  const sets = [{ era: 0n, turnover: 0n, members: new Map(founders), header: { version: network.genesis.version, height: 0, slot: 0 } }];
  for (const proof of eras ?? []) sets.push(applyEraProof(network, sets.at(-1), proof));
  for (const step of steps ?? []) sets.push(applyStep(network, sets.at(-1), step));
  const isCommitted = steps?.at(-1)?.header.height >= finality.header.height;
  if (!isCommitted) {
    const header = verifyFinalityProof(network, sets.at(-1), finality);
    requireLaterHeader(sets.at(-1), header);
    return header;
  }
  verifyCommitment(network, finality.header, steps.at(-1));
  if (finality.certificates === undefined) return verifyAncestors(finality);
  return verifyFinalityProof(network, sets.findLast((set) => set.era <= getEra(finality.header)), finality);
}
