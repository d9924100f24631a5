// The devnet and the browser. e2e_test.go sets the MARROW_ variables, CHROMIUM and PATH.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { after } from 'node:test';
import { chromium } from 'playwright-core';

const ACTION_TIMEOUT_MS = 20_000;

/** Returns the manifest of the devnet in `directory`, and the functions that work there. */
export function loadDevnet(directory) {
  const resolvePath = (path) => join(directory, path);
  const devnet = JSON.parse(readFileSync(resolvePath('devnet.json')));
  // Returns the program's output, and throws on a nonzero exit code.
  const runProgram = (program, ...programArguments) => execFileSync(program, programArguments, {
    cwd: directory,
    env: { ...process.env, MARROW_NODE: devnet.nodes[0].api, MARROW_GENESIS: devnet.genesis },
    encoding: 'utf8',
    stdio: 'pipe',
  });
  return { devnet, resolvePath, runProgram };
}

export const { devnet, resolvePath, runProgram } = loadDevnet(process.env.MARROW_DEVNET);

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ['--disable-gpu', '--disable-quic'] });
after(() => browser.close());

/** Opens `route` in a new page. The test fails on a script error, a policy violation or a request to another origin. */
export async function openPage(context, route, { baseURL = devnet.nodes[0].api, mocks = {}, ...pageOptions } = {}) {
  const page = await browser.newPage({ baseURL, ...pageOptions });
  page.setDefaultTimeout(ACTION_TIMEOUT_MS);
  const errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('console', (message) => /Content.Security.Policy/.test(message.text()) && errors.push(message.text()));
  page.on('request', (request) => new URL(request.url()).origin !== baseURL && errors.push(request.url()));
  context.after(async () => {
    await page.unrouteAll({ behavior: 'ignoreErrors' });
    await page.close();
    assert.deepEqual(errors, []);
  });
  for (const [path, response] of Object.entries(mocks)) await page.route(path, (request) => request.fulfill(response));
  await page.goto(`/#/${route}`);
  return page;
}

export const waitForHeading = (page, name) => page.getByRole('heading', { name, level: 1 }).waitFor();

export const readField = (page, label) => page.locator(`dt:text-is("${label}") + dd`).textContent();

export const readColumn = (page, label) => page.locator(`td[data-label="${label}"]`).allTextContents();

export async function submitField(page, label, text) {
  const field = page.getByLabel(label, { exact: true });
  await field.fill(text);
  await field.press('Enter');
}

/** Clicks a download button and returns the path of the file. */
export async function downloadFile(page, name) {
  const [download] = await Promise.all([page.waitForEvent('download'), page.getByRole('button', { name }).click()]);
  return download.path();
}

export const verifyDownload = async (page, name, ...flags) => runProgram('marrow', 'verify', await downloadFile(page, name), ...flags);

/** Clicks the link `name` and waits until its route is displayed. */
export async function followLink(page, name) {
  const firstRow = await page.locator('tbody tr').first().elementHandle();
  await page.getByRole('link', { name, exact: true }).click();
  await firstRow.waitForElementState('hidden');
}

/** Fails on horizontal scrolling or a missing value. With MARROW_SCREENSHOTS, it saves a screenshot as `name`. */
export async function checkLayout(page, name) {
  const directory = process.env.MARROW_SCREENSHOTS;
  if (directory) await page.screenshot({ path: join(directory, `${name.replace(/\W/g, '-')}.png`), fullPage: true });
  const overflowCount = await page.locator('html, nav, .table-container')
    .evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
  assert.equal(overflowCount, 0, `${name} scrolls horizontally`);
  assert.doesNotMatch(await page.locator('body').innerText(), /undefined|null|NaN|Infinity|\[object/);
}
