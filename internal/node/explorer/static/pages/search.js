import { fetchDocument } from '../api.js';
import { buildRoute, renderCard, renderCode, renderFields, renderTitle } from '../components.js';

async function findRoute(query) {
  if (/^\d[\d,]*$/.test(query)) return buildRoute('block', { height: query.replaceAll(',', '') });
  if (/^#\d+$/.test(query)) return buildRoute('validator', { index: Number(query.slice(1)) });
  const lowercaseQuery = query.toLowerCase();
  if (/^[\w-]+\/(\d+|\*)$/.test(query)) return buildRoute('account', { account: lowercaseQuery });
  const [, member, id] = query.match(/^([\w-]+) (.+)$/) ?? [];
  if (id) return buildRoute('transfer', { member: member.toLowerCase(), id });

  const names = (await fetchDocument(['members'])).members.map(({ name }) => name);
  if (names.includes(lowercaseQuery)) return buildRoute('member', { name: lowercaseQuery });
  return names.some((name) => name.includes(lowercaseQuery)) && buildRoute('members', { filter: lowercaseQuery });
}

export async function renderSearch({ query = '' }) {
  const route = await findRoute(query.trim());
  if (route) {
    location.replace(route);
    return renderTitle('Searching');
  }
  return [
    renderTitle('No result'),
    renderCard('What you can search for', renderFields({
      Block: ['Its height: ', renderCode('42')],
      Validator: ['Its index: ', renderCode('#3')],
      Member: ['Its name, or a part of it: ', renderCode('acme')],
      Account: ['Its member and number: ', renderCode('acme/17'), ', or ', renderCode('acme/*'), ' for all'],
      Transfer: ['The paying member, a space and the ID: ', renderCode('acme invoice-1')],
    })),
  ];
}
