import { fetchDocument, ignoreProblems } from '../api.js';
import {
  renderBadge, renderBlockLink, renderCard, renderCode, renderColumns, renderFields, renderPager, renderTiles, renderTitle, renderValidatorLink,
} from '../components.js';
import { formatLink, renderBlockTiming, renderWarnings } from '../diagnosis.js';
import { createElement, createSvgElement } from '../dom.js';
import { listFencingFields, renderFencingWait } from '../fencing.js';
import { formatDuration, formatMilliseconds, formatNumber, formatPercent } from '../format.js';
import { renderBlockTable } from './blocks.js';

const CHART_SLOT_COUNT = 60;
const CHART_HEIGHT = 100;
const MIN_BAR_HEIGHT = 2;
const LATEST_BLOCK_COUNT = 10;
// The rate reaches 0 before the node reports a stall, after 5 slots.
const RATE_SLOT_COUNT = 4;

const getFinalityAgeMs = (status) => Date.parse(status.time) - Date.parse(status.finalized.block_time);

/** Returns the recent slots, newest first. They follow the node's clock, so a stall shows as slots without blocks. */
function listRecentSlots(status, blocks) {
  const overdueSlotCount = Math.max(0, Math.floor(getFinalityAgeMs(status) / status.slot_ms) - 1);
  const blocksBySlot = new Map(blocks.map((block) => [block.header.slot, block]));
  const oldestKnownSlot = Math.max(1, blocks.at(-1).header.slot);
  return Array.from({ length: CHART_SLOT_COUNT }, (_, age) => status.finalized.slot + overdueSlotCount - age)
    .filter((slot) => slot >= oldestKnownSlot)
    .map((slot) => ({ slot, block: blocksBySlot.get(slot), settledCount: blocksBySlot.get(slot)?.counts?.settled_count ?? 0 }));
}

function formatRate(slots, slotMs) {
  const rate = slots.reduce((sum, slot) => sum + slot.settledCount, 0) / (slots.length * slotMs / 1000);
  return slots.length > 0 ? formatNumber(rate.toFixed(rate < 10 ? 2 : 0)) : '–';
}

function renderChart(slots, slotMs) {
  const maxCount = Math.max(0, ...slots.map((slot) => slot.settledCount));
  const bars = slots.map(({ slot, block, settledCount }, age) => {
    const height = block ? MIN_BAR_HEIGHT + (CHART_HEIGHT - MIN_BAR_HEIGHT) * settledCount / (maxCount || 1) : CHART_HEIGHT;
    const attributes = { class: block ? 'finalized' : 'missed', x: CHART_SLOT_COUNT - age - 0.9, y: CHART_HEIGHT - height, width: 0.8, height };
    const label = block ? `Block ${formatNumber(block.height)}: ${formatNumber(settledCount)} settled` : `Slot ${formatNumber(slot)}: no block`;
    return createSvgElement('rect', attributes, createSvgElement('title', {}, label));
  });
  const missedCount = slots.filter((slot) => !slot.block).length;
  const summary =
    `Mean: ${formatRate(slots, slotMs)}/s · Peak: ${formatNumber(maxCount)} · Missed slots: ${missedCount}`;
  const viewBox = `0 0 ${CHART_SLOT_COUNT} ${CHART_HEIGHT}`;
  const axisLabels = [`${formatDuration(CHART_SLOT_COUNT * slotMs)} ago`, summary, 'Now'];
  return renderCard('Settled per slot',
    createSvgElement('svg', { class: 'chart', viewBox, preserveAspectRatio: 'none', role: 'img', 'aria-label': summary }, bars),
    createElement('div', { class: 'axis note' }, axisLabels.map((label) => createElement('span', {}, label))));
}

const renderNode = (status) => renderCard('This node', renderFields({
  State: renderBadge(status.state),
  'Node ID': status.node_id ?? 'Not registered',
  ...listFencingFields(status),
  Era: status.finalized.era,
  Leader: renderValidatorLink(status.leader),
  Peers: formatNumber(status.peer_count),
  Link: formatLink(status.link),
  'Pending transfers': formatNumber(status.pending_transfer_count),
  'Missed votes': formatNumber(status.missed_vote_count),
  'Duplicated stake': formatPercent(status.duplicated_stake_ratio),
  'Clock offset': formatMilliseconds(status.clock_offset_seconds),
  'Disk available': `${formatNumber((status.disk_available_bytes / 2 ** 30).toFixed(1))} GiB`,
  History: status.history_complete ? 'Complete' : 'Incomplete',
  Version: status.version,
  'Genesis hash': renderCode(status.genesis_hash),
}));

export async function renderOverview() {
  const status = await fetchDocument(['status']);
  // One more block than slots, because a block can become final between the two requests.
  const list = await fetchDocument(['blocks'], { limit: CHART_SLOT_COUNT + 1 }).catch(ignoreProblems('recovering', 'history_incomplete'));
  const slots = list ? listRecentSlots(status, list.blocks) : [];
  const rateLabel = `Settled per second, last ${RATE_SLOT_COUNT * status.slot_ms / 1000} s`;
  return [
    renderTitle('Overview'),
    renderWarnings(status),
    renderFencingWait(status),
    renderTiles({
      'Finalized height': renderBlockLink(status.finalized.height),
      'Last block': getFinalityAgeMs(status) < -status.slot_ms ? 'Dated ahead' : `${formatDuration(getFinalityAgeMs(status))} ago`,
      [rateLabel]: formatRate(slots.slice(0, RATE_SLOT_COUNT), status.slot_ms),
      'Connected stake': formatPercent(status.connected_stake_ratio),
    }),
    list && renderChart(slots, status.slot_ms),
    renderBlockTiming(status),
    renderColumns(
      list && renderCard('Latest blocks', renderBlockTable(list.blocks.slice(0, LATEST_BLOCK_COUNT)), renderPager('blocks', { 'All blocks': {} })),
      renderNode(status)),
  ];
}
