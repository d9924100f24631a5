import { fetchDocument } from '../api.js';
import {
  renderBlockLink, renderCard, renderDownloadButton, renderFields, renderLink, renderMemberLink,
  renderTable, renderTiles, renderTitle, renderValidatorLinks, selectPage,
} from '../components.js';
import { renderConflict } from '../conflict.js';
import { formatNumber, formatTime } from '../format.js';

export async function renderPenalties(parameters) {
  const { penalties } = await fetchDocument(['penalties']);
  penalties.sort((first, second) => second.height - first.height);
  const { start, end, pager } = selectPage('penalties', parameters, penalties.length);
  return [
    renderTitle('Penalties'),
    renderCard('', renderTable(penalties.slice(start, end), [
      ['Evidence', (penalty) => renderLink('penalty', { index: penalty.validator }, `Votes of #${penalty.validator}`)],
      ['Member', (penalty) => renderMemberLink(penalty.member)],
      ['Block', (penalty) => renderBlockLink(penalty.height), 'wide-only'],
      ['Time', (penalty) => formatTime(penalty.block_time), 'wide-only'],
      ['Amount', (penalty) => formatNumber(penalty.amount), 'number'],
    ], 'No validator has been penalized.'), pager),
  ];
}

export async function renderPenalty({ index }) {
  const record = await fetchDocument(['evidence', index]);
  const penalty = (await fetchDocument(['penalties'])).penalties.find(({ validator }) => validator === Number(index));
  return [
    renderTitle(`Penalty of validator #${penalty.validator}`),
    renderTiles({ Member: renderMemberLink(penalty.member), Block: renderBlockLink(penalty.height), 'Moved to the treasury': formatNumber(penalty.amount) }),
    renderCard('', renderConflict(record.evidence)),
    renderCard('',
      renderFields({ 'Signed both votes': renderValidatorLinks(record.offenders), 'Penalized at': formatTime(penalty.block_time) }),
      renderDownloadButton('Download evidence', `evidence-${penalty.validator}.json`, record)),
  ];
}
