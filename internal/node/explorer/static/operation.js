// The fields of an operation or a proposal, whatever its kind.
import {
  renderCode, renderFields, renderLink, renderMemberLink, renderUserText, renderValidatorLinks,
} from './components.js';
import { createElement } from './dom.js';
import { formatMinorUnits, formatName } from './format.js';

const AMOUNT_SUFFIX = '_minor_units';
const KINDS_WITH_VALUE = ['set-parameter', 'approve-stake'];

const isAmount = (name, { kind, parameter }) =>
  name.endsWith(AMOUNT_SUFFIX) || (name === 'value' && (kind === 'approve-stake' || parameter?.endsWith(AMOUNT_SUFFIX)));

function renderValue(name, value, genesis) {
  if (name === 'kind' || name === 'parameter') return formatName(value.replace(AMOUNT_SUFFIX, ''));
  if (name === 'member') return renderMemberLink(value);
  if (name === 'reason') return renderUserText(value);
  if (name === 'proposal_number') return renderLink('proposal', { number: value }, value);
  if (name === 'validators') return renderValidatorLinks(value);
  if (name === 'archive_nodes') return value.map(({ node, failure_domain: domain }) => `#${node} in ${domain}`).join(', ');
  if (Array.isArray(value)) return value.map((element) => createElement('div', {}, renderValue(name, element, genesis)));
  return typeof value === 'object' ? renderOperation(value, genesis) : renderCode(value);
}

/** Returns the labelled values of the defined fields of `operation`. Only amounts need `genesis`. */
export const describeOperation = (operation, genesis) => Object.fromEntries(Object.entries(operation)
  .filter(([name, value]) => name !== 'id' && value !== null && value !== undefined)
  .map(([name, value]) => [
    formatName(name.replace(AMOUNT_SUFFIX, '')),
    isAmount(name, operation) ? formatMinorUnits(value, genesis.decimals) : renderValue(name, value, genesis),
  ]));

/** Restores the proposed value 0, which the signed form of a proposal omits. */
const addZeroValue = (operation) => (KINDS_WITH_VALUE.includes(operation.kind) ? { ...operation, value: operation.value ?? '0' } : operation);

export const renderOperation = (operation, genesis) => renderFields(describeOperation(addZeroValue(operation), genesis));
