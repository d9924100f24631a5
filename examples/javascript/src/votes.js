// Aggregates: BLS signatures of several validators over one link.
import { bls12_381 } from '@noble/curves/bls12-381.js';
import {
  concatBytes, createLayoutEncoder, decodeHex, encodeBytes32, encodeBytes48, encodeBytes96,
  encodeDecimalU64, encodeDomain, requireCondition, requireKnownKeys,
} from './encoding.js';

const VOTE_CIPHERSUITE = 'BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_';

const encodeCheckpoint = createLayoutEncoder({ round: encodeDecimalU64, hash: encodeBytes32 });

export const encodeLink = createLayoutEncoder({ source: encodeCheckpoint, target: encodeCheckpoint });

/** Returns a link's [source round, target round] as BigInts: rounds exceed the precision of Number. */
export const getRounds = (link) => [BigInt(link.source.round), BigInt(link.target.round)];

/** Returns the ascending validator indexes in an aggregate's bitmap. */
export function listSigners(aggregate) {
  const bitmap = decodeHex(aggregate.signers);
  requireCondition(bitmap.at(-1) > 0, 'signers is empty or ends with a zero byte');
  const indexes = [];
  for (let index = 0; index < 8 * bitmap.length; index++) {
    if (bitmap[index >> 3] & (1 << (index % 8))) indexes.push(index);
  }
  return indexes;
}

/** Verifies an aggregate and returns its signers. `findKey(index)` returns a validator's key or undefined. */
export function verifyAggregate(network, aggregate, findKey) {
  requireKnownKeys(aggregate, ['link', 'signers', 'signature']);
  const message = concatBytes(encodeDomain('vote'), encodeBytes32(network.genesisHash), encodeLink(aggregate.link));
  const [source, target] = getRounds(aggregate.link);
  requireCondition(source < target, `source round ${source} is not below target round ${target}`);

  const signers = listSigners(aggregate);
  const keys = signers.map((index) => {
    const key = findKey(index);
    requireCondition(key, `signer ${index} is unknown`);
    return encodeBytes48(key);
  });
  const bls = bls12_381.longSignatures;
  const isValid = bls.verify(encodeBytes96(aggregate.signature), bls.hash(message, VOTE_CIPHERSUITE), bls.aggregatePublicKeys(keys));
  requireCondition(isValid, `invalid signature for the link from round ${source} to round ${target}`);
  return signers;
}
