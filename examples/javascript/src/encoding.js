// The notation of docs/formats.md. An encoder takes a JSON value and returns its bytes. It throws
// on a value that is not in canonical form, so that no field of a document escapes verification.
import { createHash } from 'node:crypto';

/** Throws an Error with `message` unless `condition` holds. */
export function requireCondition(condition, message) {
  if (!condition) throw new Error(message);
}

/** Throws if `object` is not an object, or has a key outside `allowedKeys`. */
export function requireKnownKeys(object, allowedKeys) {
  requireCondition(object?.constructor === Object, `expected an object with the keys ${allowedKeys}`);
  for (const key of Object.keys(object)) {
    requireCondition(allowedKeys.includes(key), `unknown key ${JSON.stringify(key)}`);
  }
}

function countKeys(value) {
  if (value === null || typeof value !== 'object') return 0;
  const children = Object.values(value);
  return children.reduce((sum, child) => sum + countKeys(child), Array.isArray(value) ? 0 : children.length);
}

/** Parses JSON and rejects repeated keys, of which another reader could use the unverified one. */
export function parseDocument(text) {
  const document = JSON.parse(text);
  const strings = text.match(/"(?:[^"\\]|\\.)*"\s*:?/g) ?? [];
  const keyCount = strings.filter((token) => token.endsWith(':')).length;
  requireCondition(keyCount === countKeys(document), 'the document repeats a key');
  return document;
}

export const concatBytes = (...parts) => Buffer.concat(parts);

function encodeInteger(value, sizeBytes) {
  const isInteger = typeof value === 'bigint' || Number.isSafeInteger(value);
  requireCondition(isInteger && value >= 0 && value < 256n ** BigInt(sizeBytes), `${value} is not a u${8 * sizeBytes}`);
  return Buffer.from(value.toString(16).padStart(2 * sizeBytes, '0'), 'hex');
}

export const encodeU8 = (value) => encodeInteger(value, 1);
export const encodeU16 = (value) => encodeInteger(value, 2);
export const encodeU32 = (value) => encodeInteger(value, 4);
export const encodeU64 = (value) => encodeInteger(value, 8);

/** Returns the match of `pattern` in `text`, or throws an error that names `description`. */
export function requireMatch(text, pattern, description) {
  const match = typeof text === 'string' && text.match(pattern);
  requireCondition(match, `${JSON.stringify(text)} is not ${description}`);
  return match;
}

/** Encodes a u64 that JSON holds as a decimal string. */
export function encodeDecimalU64(text) {
  requireMatch(text, /^(0|[1-9]\d{0,19})$/, 'a decimal integer');
  return encodeU64(BigInt(text));
}

export function encodeBoolean(value) {
  requireCondition(typeof value === 'boolean', `${value} is not a boolean`);
  return encodeU8(Number(value));
}

export function decodeHex(text) {
  requireMatch(text, /^(?:[0-9a-f]{2})*$/, 'lowercase hexadecimal');
  return Buffer.from(text, 'hex');
}

const createFixedEncoder = (sizeBytes) => (text) => {
  const bytes = decodeHex(text);
  requireCondition(bytes.length === sizeBytes, `expected ${sizeBytes} bytes, got ${bytes.length}`);
  return bytes;
};

export const encodeBytes16 = createFixedEncoder(16);
export const encodeBytes32 = createFixedEncoder(32);
export const encodeBytes48 = createFixedEncoder(48);
export const encodeBytes96 = createFixedEncoder(96);

const createTextEncoder = (encodeLength) => (text) => {
  requireCondition(typeof text === 'string' && text.isWellFormed(), `${JSON.stringify(text)} is not Unicode text`);
  return concatBytes(encodeLength(Buffer.byteLength(text)), Buffer.from(text));
};

export const encodeText8 = createTextEncoder(encodeU8);
export const encodeText16 = createTextEncoder(encodeU16);
export const encodeText32 = createTextEncoder(encodeU32);

/** Returns the encoder of list<T>. An empty list may be absent or null. */
export const createListEncoder = (encodeElement) => (list) => {
  const elements = (list ?? []).map((element) => encodeElement(element));
  return Buffer.concat([encodeU32(elements.length), ...elements]);
};

/** Returns the encoder of a layout. `encoders` maps each field name, in order, to its encoder. */
export const createLayoutEncoder = (encoders) => (object) => {
  requireKnownKeys(object, Object.keys(encoders));
  return Buffer.concat(Object.entries(encoders).map(([name, encodeField]) => encodeField(object[name])));
};

export const encodeDomain = (name) => Buffer.from(`marrow/1/${name}\0`);

export const computeSha256 = (...parts) => createHash('sha256').update(Buffer.concat(parts)).digest();

/** Returns hash(name, data) in hexadecimal. */
export const computeHash = (name, data) => computeSha256(encodeDomain(name), data).toString('hex');
