import assert from 'node:assert/strict';

function changeValue(value) {
  if (typeof value === 'boolean') return !value;
  if (typeof value === 'number') return value + 1;
  // Changing the last digit keeps hashes, rounds, amounts and times well-formed.
  return /\d/.test(value) ? value.replace(/\d(?=\D*$)/, (digit) => digit ^ 1) : `${value}x`;
}

/** Asserts that `verifyDocument` accepts `document`, and rejects a change to any one field outside `skippedKeys`. */
export function assertTamperingFails(document, verifyDocument, skippedKeys = []) {
  function visitFields(parent, parentPath) {
    for (const [key, value] of Object.entries(parent)) {
      if (skippedKeys.includes(key)) continue;
      if (typeof value === 'object') {
        visitFields(value ?? {}, `${parentPath}.${key}`);
        continue;
      }
      parent[key] = changeValue(value);
      assert.throws(() => verifyDocument(document), Error, `a change to ${parentPath}.${key} was accepted`);
      parent[key] = value;
    }
  }
  visitFields(document, 'document');
  verifyDocument(document);
}
