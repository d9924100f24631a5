// The drawing of two conflicting votes. Rounds run downward, one row per distinct round and not to
// scale, since one pair can hold both round 0 and round 2^64-1.
import { renderCode, renderColumns, renderFields, renderNote } from './components.js';
import { createElement, createSvgElement } from './dom.js';
import { abbreviateHash } from './format.js';

const WIDTH = 360;
const HEADING_HEIGHT = 28;
const ROW_HEIGHT = 72;
const BOX_WIDTH = 84;
const BOX_HEIGHT = 28;
const VOTE_STYLES = [{ name: 'Vote A', className: 'vote-a', x: 50 }, { name: 'Vote B', className: 'vote-b', x: WIDTH - 50 }];

/** Returns the ascending validator indexes in an aggregate's hexadecimal bitmap. */
export const listSigners = ({ signers }) => signers.match(/../g).flatMap((byte, byteIndex) =>
  [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => parseInt(byte, 16) & (1 << bit)).map((bit) => 8 * byteIndex + bit));

function describeConflict([first, second]) {
  if (first.target.round === second.target.round) {
    const { round } = first.target;
    return { title: 'Double vote', explanation: 'Votes A and B differ, but have the same target round.', highlightedRounds: [round, round] };
  }
  const [outerName, innerName, inner] = BigInt(first.source.round) < BigInt(second.source.round) ? ['A', 'B', second] : ['B', 'A', first];
  return {
    title: 'Surround vote',
    explanation: `Vote ${outerName} surrounds vote ${innerName}: it has a lower source round and a higher target round.`,
    highlightedRounds: [inner.source.round, inner.target.round],
  };
}

function drawVote({ source, target }, { name, className, x }, getRowY) {
  const drawCheckpoint = ({ round, hash }) => [
    createSvgElement('rect', { x: x - BOX_WIDTH / 2, y: getRowY(round) - BOX_HEIGHT / 2, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 6 }),
    createSvgElement('text', { x, y: getRowY(round) }, abbreviateHash(hash)),
  ];
  const tipY = getRowY(target.round) - BOX_HEIGHT / 2 - 3;
  return createSvgElement('g', { class: className },
    createSvgElement('text', { class: 'heading', x, y: HEADING_HEIGHT }, name),
    createSvgElement('path', { d: `M${x} ${getRowY(source.round) + BOX_HEIGHT / 2}V${tipY}m-6 -8l6 8l6 -8` }),
    drawCheckpoint(source), drawCheckpoint(target));
}

function drawLinks(links, { title, explanation, highlightedRounds }) {
  const rounds = [...new Set(links.flatMap((link) => [link.source.round, link.target.round]))]
    .sort((first, second) => Number(BigInt(first) - BigInt(second)));
  const getRowY = (round) => HEADING_HEIGHT + (rounds.indexOf(round) + 0.5) * ROW_HEIGHT;
  const [topY, bottomY] = highlightedRounds.map(getRowY);
  const viewBox = `0 0 ${WIDTH} ${HEADING_HEIGHT + rounds.length * ROW_HEIGHT}`;
  return createSvgElement('svg', { class: 'conflict', viewBox, role: 'img', 'aria-label': `${title}. ${explanation}` },
    createSvgElement('rect', { class: 'highlight', y: topY - BOX_HEIGHT, width: WIDTH, height: bottomY - topY + 2 * BOX_HEIGHT, rx: 10 }),
    rounds.map((round) => [
      createSvgElement('path', { class: 'gridline', d: `M${VOTE_STYLES[0].x} ${getRowY(round)}H${VOTE_STYLES[1].x}` }),
      createSvgElement('text', { class: 'caption', x: WIDTH / 2, y: getRowY(round) - 10 }, 'round'),
      createSvgElement('text', { class: 'round', x: WIDTH / 2, y: getRowY(round) + 11 }, round),
    ]),
    links.map((link, index) => drawVote(link, VOTE_STYLES[index], getRowY)));
}

function renderVote(aggregate, index) {
  const { source, target } = aggregate.link;
  return [
    createElement('h3', { class: VOTE_STYLES[index].className }, VOTE_STYLES[index].name),
    renderFields({
      'Source round': renderCode(source.round),
      'Source block': renderCode(source.hash),
      'Target round': renderCode(target.round),
      'Target block': renderCode(target.hash),
      Signers: listSigners(aggregate).length,
    }),
  ];
}

/** Renders one piece of evidence: the drawing, and the exact values of both votes. */
export function renderConflict({ first, second }) {
  const links = [first.link, second.link];
  const conflict = describeConflict(links);
  return renderColumns(
    createElement('div', {},
      createElement('h2', {}, conflict.title), createElement('p', {}, conflict.explanation), drawLinks(links, conflict),
      renderNote('Each arrow leads from a vote’s source block to its target block. Rounds are not to scale.')),
    createElement('div', {}, [first, second].map(renderVote)));
}
