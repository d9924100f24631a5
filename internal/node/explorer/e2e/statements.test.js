// Statements and IDs on a chain that spans a midnight. See startMidnightNode in e2e_test.go.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { downloadFile, openPage, readColumn, readField, submitField, waitForHeading } from './fixtures.js';

const baseURL = process.env.MARROW_MIDNIGHT_NODE;
const LATER_IDS = ['at', 'trail', 'trail ', 'two spaces', 'two  spaces'];

const formatDay = (dayOffset) => new Date(Date.parse(process.env.MARROW_MIDNIGHT) + dayOffset * 86_400_000).toISOString().slice(0, 10);

// The browser's zone must not move the days.
const openDay = (context, dayOffset) => openPage(context,
  `account?account=member-1/0&from=${formatDay(dayOffset)}&to=${formatDay(dayOffset)}`, { baseURL, timezoneId: 'Pacific/Auckland' });

async function readDownloadedColumn(page, columnIndex) {
  const rows = readFileSync(await downloadFile(page, 'Download CSV'), 'utf8').trimEnd().split(/\r?\n/).slice(1);
  return rows.map((row) => row.split(',')[columnIndex]);
}

test('the statements of two days meet at midnight', async (context) => {
  const [first, second] = [await openDay(context, -1), await openDay(context, 0)];
  assert.deepEqual([await readField(first, 'Opening balance'), await readField(first, 'Closing balance')], ['1,000,000.00', '1,000,001.00']);
  assert.deepEqual([await readField(second, 'Opening balance'), await readField(second, 'Closing balance so far')], ['1,000,001.00', '1,000,006.00']);
  assert.deepEqual([await readColumn(first, 'Reference'), await readColumn(second, 'Reference')], [['before'], LATER_IDS]);
  assert.deepEqual(await readDownloadedColumn(first, 3), ['opening', 'transfer', 'closing']);
  assert.deepEqual(await readDownloadedColumn(second, 3), ['opening', ...LATER_IDS.map(() => 'transfer'), 'closing_incomplete']);
});

test('the opening balance of a future day is provisional', async (context) => {
  assert.equal(await readField(await openDay(context, 1), 'Opening balance so far'), '1,000,006.00');
});

test('an interrupted CSV download saves no file', async (context) => {
  const page = await openDay(context, 0);
  await waitForHeading(page, 'Account member-1/0');
  const interruptions = [
    (route) => route.abort('connectionreset'),
    async (route) => route.fulfill({ body: (await (await route.fetch()).text()).replace(/,,,closing.*/s, '') }),
  ];
  for (const interrupt of interruptions) {
    await page.route(/format=csv/, interrupt, { times: 1 });
    const outcome = new Promise((resolve) => {
      page.once('download', () => resolve('A file was saved.'));
      page.once('dialog', (dialog) => dialog.dismiss().then(() => resolve(dialog.message())));
    });
    await page.getByRole('button', { name: 'Download CSV' }).click();
    assert.match(await outcome, /^The download failed/);
  }
});

test('spaces in an ID are shown, and count in a search', async (context) => {
  const page = await openDay(context, 0);
  await waitForHeading(page, 'Account member-1/0');
  assert.deepEqual(await page.locator('td[data-label="Reference"] bdi').allInnerTexts(), LATER_IDS);
  await submitField(page, 'Search', 'member-0 trail ');
  await waitForHeading(page, 'Transfer Settled');
  assert.equal(await readField(page, 'ID'), 'trail ');
});
