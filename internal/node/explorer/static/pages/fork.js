import { fetchDocument } from '../api.js';
import { renderCard, renderCode, renderDownloadButton, renderFields, renderTiles, renderTitle, renderValidatorLinks } from '../components.js';
import { renderConflict } from '../conflict.js';
import { formatNumber, formatPercent } from '../format.js';

/** Returns the hash of a finality proof's proven header, as its child or its certificates state it. */
function getProvenHash({ ancestors, header, certificates }) {
  const [, child] = [...ancestors ?? [], header];
  return child?.parent_hash ?? certificates[0].link.target.hash;
}

export async function renderFork() {
  const report = await fetchDocument(['fork-report']);
  const [firstHash, secondHash] = report.branches.map(getProvenHash);
  return [
    renderTitle('Fork report'),
    renderTiles({
      'Fork height': formatNumber(report.height),
      Era: formatNumber(report.era),
      Offenders: formatNumber(report.offenders.length),
      'Share of stake': formatPercent(Number(report.offender_stake) / Number(report.total_stake)),
    }),
    renderCard('', renderFields({
      'First branch': renderCode(firstHash),
      'Second branch': renderCode(secondHash),
      Offenders: renderValidatorLinks(report.offenders),
      'Offenders’ stake': `${formatNumber(report.offender_stake)} of ${formatNumber(report.total_stake)}`,
    }), renderDownloadButton('Download fork report', 'fork-report.json', report)),
    report.evidence.length === 0 && renderCard('', 'These validators signed the finalizing certificates of both branches.'),
    report.evidence.map((evidence) => renderCard('', renderConflict(evidence))),
  ];
}
