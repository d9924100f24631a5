import { fetchDocument } from '../api.js';
import {
  renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderFields, renderFilterForm,
  renderMemberLink, renderTable, renderTitle, renderValidatorLink, selectPage,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatNumber } from '../format.js';
import { renderOperation } from '../operation.js';
import { renderOpenPaymentLinks } from './open-payments.js';
import { renderValidatorStatus } from './validators.js';

export async function renderMembers(parameters) {
  const filter = (parameters.filter ?? '').trim().toLowerCase();
  const matches = (await fetchDocument(['members'])).members.filter((member) => member.name.includes(filter));
  const { start, end, pager } = selectPage('members', parameters, matches.length);
  return [
    renderTitle('Accounts by member'),
    renderCard('', renderFilterForm('members', filter, 'Member name'), renderTable(matches.slice(start, end), [
      ['Member', (member) => renderMemberLink(member.name)],
      ['Owner key', (member) => renderCode(member.owner_key), 'wide-only'],
      ['Accounts', (member) => formatNumber(member.account_count), 'number'],
    ], 'No member matches the filter.'), pager),
  ];
}

export async function renderMember(parameters) {
  const member = await fetchDocument(['members', parameters.name]);
  const { start, end, pager } = selectPage('member', parameters, member.account_count);
  const accounts = Array.from({ length: end - start }, (_, offset) => `${member.name}/${start + offset}`);
  const [{ balances, reserved, height }, { validators }] = await Promise.all([fetchDocument(['balances'], {}, { body: { accounts } }), fetchDocument(['validators'])]);
  return [
    renderTitle(`Member ${member.name} `, member.suspended && renderBadge('suspended')),
    renderCard('', renderFields({
      Accounts: formatNumber(member.account_count),
      'At block': renderBlockLink(height),
      'All entries': renderAccountLink(`${member.name}/*`),
      'Open payments': renderOpenPaymentLinks(`${member.name}/*`),
      'Owner key': renderCode(member.owner_key),
      'Payment keys': member.payment_keys.length > 0 ? member.payment_keys.map((key) => createElement('div', {}, renderCode(key))) : 'None',
      'Decryption key': member.decryption_key ? renderCode(member.decryption_key) : 'None',
    })),
    member.key_limits?.map((limit) => renderCard('Key limit', renderOperation(limit))),
    renderCard('Validators', renderTable(validators.filter((validator) => validator.member === member.name), [
      ['Validator', (validator) => renderValidatorLink(validator.index)],
      ['Status', renderValidatorStatus],
      ['Deposit', (validator) => formatNumber(validator.deposit), 'number'],
    ], 'This member has no validator.')),
    renderCard('Balances', renderTable([...accounts.keys()], [
      ['Account', (index) => renderAccountLink(accounts[index])],
      ['Balance', (index) => formatNumber(balances[index]), 'number'],
      ...(reserved?.some((amount) => /[1-9]/.test(amount)) ? [['Reserved', (index) => formatNumber(reserved[index]), 'number']] : []),
    ], 'No accounts.'), pager),
  ];
}
