// Holds and queues of member-0. See startOpenPaymentsNode in e2e_test.go.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkLayout, followLink, openPage, readColumn, readField, submitField, waitForHeading } from './fixtures.js';

const baseURL = process.env.MARROW_OPEN_PAYMENTS_NODE;

const clickLink = (page, name) => page.getByRole('main').getByRole('link', { name, exact: true }).click();

test('an account shows its reserved amount, and links to its holds', async (context) => {
  const page = await openPage(context, 'account?account=member-0/0', { baseURL });
  await waitForHeading(page, 'Account member-0/0');
  const amounts = await Promise.all(['Balance', 'Reserved', 'Available'].map((label) => readField(page, label)));
  assert.deepEqual(amounts, ['999,990.00', '10.00', '999,980.00']);
  await clickLink(page, 'Holds');
  await waitForHeading(page, 'Holds of member-0/0');
  assert.deepEqual(await readColumn(page, 'Reference'), ['<b>open</b>']);
  await clickLink(page, '<b>open</b>');
  await waitForHeading(page, 'Hold Reserved');
  assert.match(await readField(page, 'Deadline'), /UTC$/);
});

test('the payee sees a queue in its order, page by page', async (context) => {
  const page = await openPage(context, 'member?name=member-1', { baseURL });
  await clickLink(page, 'Queue');
  await waitForHeading(page, 'Queue of member-1/*');
  assert.deepEqual((await readColumn(page, 'Reference')).slice(0, 3), ['urgent', 'queued-0', 'queued-1']);
  assert.deepEqual((await readColumn(page, 'Priority')).slice(0, 2), ['7', '0']);
  await followLink(page, 'More incoming');
  assert.deepEqual(await readColumn(page, 'Reference'), ['queued-49']);
});

test('a payment shows how it has ended', async (context) => {
  const page = await openPage(context, 'overview', { baseURL });
  for (const [id, heading] of Object.entries({
    accepted: 'Hold Settled', ignored: 'Hold Timed out', canceled: 'Queued transfer Canceled', rejected: 'Hold Rejected',
  })) {
    await submitField(page, 'Search', `member-0 ${id}`);
    await waitForHeading(page, heading);
    assert.deepEqual([await readField(page, 'Opened in block'), await readField(page, 'Block')], ['1', '2']);
  }
  assert.equal(await readField(page, 'Reason code'), 'AC04');
  await clickLink(page, '2');
  await waitForHeading(page, 'Block 2');
  assert.equal(await readField(page, 'Closed'), '4');
  assert.ok((await readColumn(page, 'Amount')).includes('Accept'));
  assert.ok((await readColumn(page, 'Reason')).includes('Unknown payment'));
});

test('a resolution links to its payment, and shows no amount', async (context) => {
  const page = await openPage(context, `transfer?member=member-1&id=${process.env.MARROW_ACCEPT_ID}`, { baseURL });
  await waitForHeading(page, 'Accept Settled');
  assert.equal(await page.getByText('Amount', { exact: true }).count(), 0);
  await clickLink(page, 'accepted');
  await waitForHeading(page, 'Hold Settled');
});

for (const width of [360, 1280]) {
  test(`the lists fit a width of ${width}`, async (context) => {
    for (const [route, heading] of [['holds', 'Holds of'], ['queue', 'Queue of'], ['account', 'Account']]) {
      const page = await openPage(context, `${route}?account=member-0/0`, { baseURL, viewport: { width, height: 800 } });
      await waitForHeading(page, `${heading} member-0/0`);
      await checkLayout(page, `${route} with open payments at ${width}`);
    }
  });
}
