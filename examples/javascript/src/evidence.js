// Evidence records, as docs/formats-evidence.md defines them.
import { isDeepStrictEqual } from 'node:util';
import { computeHash, createListEncoder, encodeBytes48, requireCondition, requireKnownKeys } from './encoding.js';
import { verifyKeyPossession } from './genesis.js';
import { verifyFinality } from './steps.js';
import { encodeLink, getRounds, listSigners, verifyAggregate } from './votes.js';

const encodeKeys = createListEncoder(encodeBytes48);

/** Returns "double_vote", "surround_vote", or undefined if the two links do not conflict. */
export function findConflict(first, second) {
  if (encodeLink(first).equals(encodeLink(second))) return undefined;
  const [firstSource, firstTarget] = getRounds(first);
  const [secondSource, secondTarget] = getRounds(second);
  if (firstTarget === secondTarget) return 'double_vote';
  if (firstSource < secondSource && secondTarget < firstTarget) return 'surround_vote';
  if (secondSource < firstSource && firstTarget < secondTarget) return 'surround_vote';
  return undefined;
}

function verifyRegisteredKeys(network, { evidence, keys: proof }) {
  const genesisKeys = network.genesis.validators.map((validator) => validator.key);
  const signers = new Set([evidence.first, evidence.second].flatMap(listSigners));
  const addedSigners = [...signers].filter((index) => index >= genesisKeys.length).sort((first, second) => first - second);
  const needsProof = addedSigners.length > 0;
  requireCondition(needsProof === (proof !== undefined), 'keys must be present exactly if a signer is not in genesis');
  if (!needsProof) return genesisKeys;

  requireKnownKeys(proof, ['added_keys', 'proofs_of_possession', 'finality', 'eras', 'steps']);
  const keys = [...genesisKeys, ...proof.added_keys];
  const header = verifyFinality(network, proof);
  requireCondition(computeHash('registered-keys', encodeKeys(keys)) === header.keys_hash, 'added_keys does not match keys_hash');
  if (network.genesis.version > 1 || signers.size > 1 || proof.proofs_of_possession) {
    addedSigners.forEach((index, position) => verifyKeyPossession(index, keys[index], proof.proofs_of_possession?.[position]));
  }
  return keys;
}

/** Throws unless `record` proves that each of its offenders signed two conflicting votes. */
export function verifyEvidence(network, record) {
  requireKnownKeys(record, ['type', 'version', 'genesis_hash', 'evidence', 'conflict', 'offenders', 'keys']);
  requireCondition(record.type === 'evidence' && record.version === 1, 'the document is not an evidence record of version 1');
  requireCondition(record.genesis_hash === network.genesisHash, `genesis_hash is not ${network.genesisHash}`);
  requireKnownKeys(record.evidence, ['first', 'second']);
  const { first, second } = record.evidence;
  const conflict = findConflict(first.link, second.link);
  requireCondition(conflict, 'the two votes do not conflict');
  requireCondition(conflict === record.conflict, `conflict is not ${conflict}`);

  const keys = verifyRegisteredKeys(network, record);
  const firstSigners = new Set(verifyAggregate(network, first, (index) => keys[index]));
  const offenders = verifyAggregate(network, second, (index) => keys[index]).filter((index) => firstSigners.has(index));
  requireCondition(offenders.length > 0, 'no validator signed both votes');
  requireCondition(isDeepStrictEqual(offenders, record.offenders), `offenders is not [${offenders}]`);
}
