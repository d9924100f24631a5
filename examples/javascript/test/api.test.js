// The requests of src/api.js, against a replacement of fetch.
import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { test } from 'node:test';
import { callNode } from '../src/api.js';

test('a request keeps the path of the URL', async (context) => {
  context.mock.method(globalThis, 'fetch', async (url) => Response.json({ url }));
  for (const url of ['http://127.0.0.1/marrow', new URL('http://127.0.0.1/marrow/')]) {
    assert.equal((await callNode({ url }, '/v1/status')).url, 'http://127.0.0.1/marrow/v1/status');
  }
});

test('a disputed answer is refused', async (context) => {
  context.mock.method(globalThis, 'fetch', async () => Response.json({}, { headers: { 'Marrow-Disputed': '7' } }));
  await assert.rejects(callNode({ url: 'http://127.0.0.1' }, '/v1/status'), { code: 'disputed' });
});

test('a request that hangs keeps the process alive until its timeout', () => {
  const script = `
    import { callNode } from '${new URL('../src/api.js', import.meta.url)}';
    const startTimer = setTimeout;
    globalThis.setTimeout = (callback) => startTimer(callback, 1);
    globalThis.fetch = (url, { signal }) => new Promise((resolve, reject) => signal.addEventListener('abort', () => reject(signal.reason)));
    await callNode({ url: 'http://127.0.0.1' }, '/v1/status').catch((error) => console.log(error.message));`;
  const { status, stdout } = spawnSync(process.execPath, ['--input-type=module', '--eval', script], { encoding: 'utf8' });
  assert.deepEqual([status, stdout], [0, 'http://127.0.0.1 has not answered in time\n']);
});
