# Journal

Each entry says what the problem was, what was tried, and why one option was chosen. An entry describes the code of its time, and a later one may replace it.
The [manual](../README.md) describes today's product.

[Design decisions](#design-decisions) come first, with the basic entry of each subject at its top. [Single bugs](#single-bugs) follow in alphabetical order of their files.
For an overview, read [Permits and recovery](permits-and-recovery.md), [Registered incarnations](incarnations.md), [Disseminators and digests](dissemination.md) and
[Where the time goes](where-the-time-goes.md).

## Design decisions

### Consensus and leaders

- [Permits and recovery](permits-and-recovery.md)
- [Collecting votes from 640 validators](vote-collection.md)
- [Leaders that are down or slow](leader-schedule.md)
- [A slow host as the leader](slow-hosts-as-leaders.md)
- [Typed reasons for timeouts, and one budget](timeout-reasons.md)
- [Keeping a faulty minority from choosing leaders and timers](minority-influence.md)
- [Late finality and late transfers](late-finality.md)
- [The slowest 1% while a site fails](site-failure.md)
- [Partitions among 640 validators](partitions-at-scale.md)
- [A quorum's clocks jump ahead](clock-jumps.md)
- [Withheld batches cost a correct leader its view](withheld-batches-cost-a-view.md)
- [A peak left the slower validators behind](bound-on-lag.md)

### Restarts, restores and failover

- [Registered incarnations](incarnations.md)
- [Verifying incarnations](fencing-verification.md)
- [The head count lost finalized blocks](recovery-head-count.md)
- [Restores that no rule can detect](indistinguishable-restores.md)
- [Digest stores](digest-stores.md)
- [One confirmation, and what a waiting network shows](one-confirmation.md)
- [The limit on registrations](registration-rate.md)
- [Restarting hundreds of validators at once](mass-restart.md)
- [A restart of all validators](restart-of-all.md)
- [Restored founders that nobody dialed forked the ledger](restored-founders-without-a-dial.md)
- [A pair counted as one signer in a mass restart](pairs-in-a-mass-restart.md)

### Slashing, proofs and forks

- [The vote index](vote-index.md)
- [How evidence and stray votes reach a block](evidence-dissemination.md)
- [Floods by an offender](stray-vote-floods.md)
- [Vote checks filled narrow links](vote-checks-filled-narrow-links.md)
- [A peer that was behind with vote checks never caught up](vote-checks-never-caught-up.md)
- [Finding a fork](fork-detection.md)
- [Proofs that skip eras](skipping-eras.md)
- [Checkpoints that nodes and clients keep](trusted-checkpoints.md)
- [Answers after a fork](disputed-answers.md)
- [What a successor takes from the discarded blocks](fork-recovery.md)
- [A successor genesis](successor-genesis.md)

### Ledger rules and protocol versions

- [Exactly-once IDs](exactly-once-ids.md)
- [Secondary IDs, and items with kinds](secondary-ids.md)
- [Keepers attest old IDs](keepers.md)
- [Holds and queues](holds-and-queues.md)
- [Deposit rules](deposit-rules.md)
- [Who may add stake](new-stake.md)
- [Member and validator keys](member-and-validator-keys.md)
- [Proposals, parameters and approvals in version 3](governance-version-3.md)
- [State root](state-root.md)
- [Protocol versions](protocol-versions.md)
- [The formats of protocol version 5](version-5-formats.md)
- [How far back programs are supported](old-programs.md)
- [Outdated nodes and clients](outdated-nodes-and-clients.md)
- [Exports that were paid twice, and a third secondary ID](third-secondary-id.md)

### Peers, dissemination and overload

- [Through the leader, or disseminators and digests](dissemination.md)
- [Tree or erasure-coded broadcast](broadcast.md)
- [Peer mesh](peer-mesh.md)
- [Connections on demand, and trees in a sparse graph](sparse-mesh.md)
- [Staged dials](staged-dials.md)
- [A quorum that is connected through a third site](relays.md)
- [Relay searches multiplied the work of a common restart](relay-searches-during-slow-dials.md)
- [Batches on full links](full-links.md)
- [The size of batches between sites](batch-sizes.md)
- [Overload, floods and halts](overload.md)
- [Overload: end the excess at its sender, and keep blocks on time](overload-delay.md)
- [The backlog of a burst](overload-backlog.md)
- [Retries under overload](retry-storms.md)
- [Crowded hosts](crowded-hosts.md)
- [Networks that are short of CPU time](short-of-cpu-time.md)
- [Failed dials and the checks of pairs prolonged an overload](failed-dials-and-pair-checks.md)
- [The suspension of an instance lost its suspicion of a fork](suspension-lost-a-suspicion.md)
- [The backlog beyond the budget kept the network slow](backlog-beyond-the-budget.md)
- [Retries crowded out new payments among 640](retries-crowded-out-new-payments.md)
- [An outage at the start of a peak stopped finality](outage-at-the-start-of-a-peak.md)
- [A client that lacks CPU time abandons its backlog](client-abandoned-its-backlog.md)
- [Runs of the long scenarios with version 6](runs-of-the-long-scenarios.md)
- [An inbox returns to a node that omits events](inbox-returns-to-an-omitting-node.md)
- [One node's claim of an overloaded network held its clients](false-claim-of-an-overloaded-network.md)
- [A busy member's node filled its uplink](busy-member-fills-its-uplink.md)
- [Retries delayed new payments after a burst](retries-after-a-burst.md)

### Storage, sync and archives

- [Block store: one journal on the voting path](block-store.md)
- [Packed batches: columns instead of a posting per item](packed-batches.md)
- [The history index: purpose-built sorted runs instead of Pebble](history-index.md)
- [An ID index with two reads at any age](id-index-two-reads.md)
- [IDs that outlive their blocks, and the archive](ids-and-archive.md)
- [A few nodes keep the history, and the ledger says which](archive-nodes.md)
- [An archive that completes itself](archive-repair.md)
- [Reading pruned history through the archive nodes](pruned-history-reads.md)
- [Old headers and votes are left to the archive nodes](pruned-headers.md)
- [The long runs of bounded history](bounded-history-runs.md)
- [Sync: replay at once, and a snapshot beside it](sync.md)
- [One resolver, and catch-up in pieces](resolver.md)
- [Catching up from few or busy peers](catch-up-rate.md)
- [A snapshot on request, while no quorum votes](stall-snapshot.md)
- [Snapshots that share their IDs, and capacity with compressed batches](snapshot-packs-and-capacity.md)
- [100 million accounts](hundred-million-accounts.md)
- [What an ISO 20022 payment takes on the disk](payment-sizes.md)
- [`backup`, `audit` and `genesis export` passed data that they had not read](tools-read-whole-data.md)

### Speed

- [Baseline](baseline.md)
- [Earlier figures](earlier-figures.md)
- [Version 5 beside version 4](version-5-beside-version-4.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [60,000 transfers/s on 1,000 validators](thousand-validators.md)
- [The highest rate on 160 one-core validators](capacity-160.md)
- [Comparison with CometBFT](peer-comparison.md)
- [Throughput that grows with cores](cores.md)
- [CPU time per block](cpu-per-block.md)
- [CPU time per transfer](cpu-per-transfer.md)
- [CPU time per transfer: parsing, allocation and page size](cpu-memory-costs.md)
- [Ledger speed](ledger-speed.md)
- [Ed25519 verification](signature-verification.md)
- [BLS verification](bls-verification.md)
- [The cost of an attestation on an archive node](attestation-cost.md)
- [Ingress: cost per transfer, and more cores](ingress-cost.md)
- [The cost of submit-and-wait](submit-path.md)
- [One node under many clients](api-load.md)
- [The cost of one request](api-request-cost.md)
- [The gateway's speed](gateway-speed.md)
- [Two-phase payments on three sites](two-phase-latency.md)
- [Requests in groups that shrink towards the seal](admission-schedule.md)

### API and clients

- [Statuses that stay true](ingress-statuses.md)
- [A read of the latest state needs a recent block](one-rule-for-stale-reads.md)
- [The client's root of trust](client-trust-root.md)
- [When a client leaves a node](client-failover.md)
- [A busy member's node lags](lagging-node.md)
- [A nearly full block stopped finality](full-block-stopped-finality.md)
- [Every pending call dialed a restarted node](redial-storm.md)
- [One proof for the entries of many blocks](item-proofs.md)
- [A dishonest node omitted entries whose sum is zero, and misstated old balances](entry-counts.md)
- [Receipts, events and lists of open payments](open-payment-receipts.md)
- [Commands for holds and queues](open-payment-commands.md)
- [Negative answers from old state](answers-at-a-current-block.md)

### Payment files, details and the gateway

- [Payment files](payment-files.md)
- [The identity of a payment in a file](payment-identity.md)
- [The ledger decides whether a payment is a repeat](ledger-decides-repeats.md)
- [Stable IDs in tables](stable-ids.md)
- [What a workbook shows as canceled](workbook-markup.md)
- [Returning a payment](returns.md)
- [Encrypted payment details](payment-details.md)
- [`watch --json` fell behind, and a node could show a duplicate's details](details-root.md)
- [A key that reads details and cannot spend](decryption-keys.md)
- [A gateway without state](gateway.md)
- [ISO 20022 for a gateway](iso-20022-for-a-gateway.md)

### Operations

- [Following the manual as a new operator](manual-walk-through.md)
- [Backup and restore as commands](backup-and-restore.md)
- [Members' keys in a PKCS#11 token](pkcs11.md)
- [Saying why payments are slow](diagnosis.md)
- [The explorer, and what the runbook drills found](explorer.md)

### Code structure and testing

- [One table of outages for all outside dependencies](outages-of-dependencies.md)
- [The replica's effect boundary](replica-structure.md)
- [The layout of the code](layout.md)
- [The simulator](simulator.md)
- [Which excuses of the checks are right](excuses-of-the-simulator.md)
- [Finding resource faults with random runs](resource-faults.md)
- [A takeover in a non-transitive partition](takeover-in-a-non-transitive-partition.md)
- [Random seeds under version 5: their cost and their finds](fencing-seeds.md)
- [The reproductions of the recovery bugs under version 5](fencing-reproductions.md)
- [Full links and arbitrary messages in tests](full-links-in-tests.md)
- [An independent checker](checker.md)
- [Checking a history in bounded memory](bounded-history-check.md)
- [Loading and checking holds and queues](checking-holds-and-queues.md)
- [Load that can be split and still checked](lab-load.md)
- [The cost of the lab's load](lab-load-cost.md)
- [The lab's load: UUIDs, own nodes and old chains](load-of-real-members.md)
- [Network faults without root](lab-network-faults.md)
- [The first record checks of version 5](record-check-of-version-5.md)
- [The second record check of version 5](second-record-check-of-version-5.md)
- [The third record check of version 5](third-record-check-of-version-5.md)
- [The fourth record check of version 5](fourth-record-check-of-version-5.md)
- [Seeds with failovers](failover-seeds.md)
- [Checks of the simulator that had been weakened](restored-simulator-checks.md)

## Single bugs

### Consensus and views

- [A batch's age from earlier views convicted a leader](batch-age-of-earlier-views-convicted-a-leader.md)
- [False skip claims delay a slow network](false-skip-claims.md)
- [The first outdated proposal had the full limits](first-outdated-proposal-had-full-limits.md)
- [A permit that one validator held cost the next view](hidden-permit.md)
- [Probes kept a slow network from recovering](late-answers-were-no-congestion.md)
- [A view that could get no permit waited for a slow signer](long-limits-for-a-failed-view.md)
- [One pending payment stalled finality](pending-payment-stalled-finality.md)
- [A permit without its block stalled finality](permit-without-its-block.md)
- [A block that was justified 1,024 times halted the chain](repeated-justification.md)
- [A restarted validator replayed large blocks while finality waited](restarted-validator-replayed-details.md)
- [Transactions of a revoked key were forwarded until they expired](revoked-key-forwarded.md)
- [Skipped views ran to their timeouts](skipped-views-ran-to-their-timeouts.md)
- [A slow leader was drawn repeatedly](slow-leader-drawn-repeatedly.md)
- [One slow digest store stopped finality](slow-store-queued-approvals.md)
- [Timeouts can keep a very narrow link full](timeouts-fill-a-narrow-link.md)
- [Timeouts discarded work that could not have finished](timeouts-that-discarded-work.md)

### Restores, restarts and confirmation

- [A restarted validator was `active` 30 blocks behind](active-before-catch-up.md)
- [Backups from before version 4 forked the ledger](backups-of-earlier-versions.md)
- [A lead of block time hid the age of a backup](block-time-lead-hid-a-backups-age.md)
- [The wait for a claimed height ignored current state](claimed-height-ignored-current-state.md)
- [`confirm-intact` reported success while the store failed](confirmation-accepted-but-lost.md)
- [A confirmation was noticed late](confirmation-noticed-late.md)
- [A true confirmation and a later restore forked the ledger](confirmation-revokes-earlier-incarnations.md)
- [A crash during the first write of the watermarks counted as a rollback](crash-during-the-first-watermarks.md)
- [A former host claimed current state](digest-of-a-former-host.md)
- [`confirm-intact` reported success without a node](false-confirmation-result.md)
- [A second start forgot a detected rollback](forgotten-rollback.md)
- [Homes from before the launch started the genesis again](homes-from-before-the-launch.md)
- [A late digest store hid a rollback, or lost an incarnation](late-digest-store.md)
- [A late write to the digest store looked like a rollback](late-swap-looked-like-a-rollback.md)
- [A large validator that had missed views waited after a plain restart](missed-views-of-a-large-validator.md)
- [Nodes that had to confirm their disks showed no code](missing-confirmation-code.md)
- [Validators that all run on new homes wait for a confirmation](new-homes-wait.md)
- [The replacement of a vote key halted finality while one validator was down](new-vote-key-halted-finality.md)
- [Backups from before the proposal undo disabled mass restarts](old-backups-and-disabled-mass-restarts.md)
- [A backup that was copied over the home counted as the original disk](overwriting-restore.md)
- [Overwritten data of an earlier release counted as original](overwritten-data-of-earlier-releases.md)
- [A partial overwrite counted as original, and a `chown` as a copy](overwritten-watermarks-and-chown.md)
- [A plain restart of a large validator halted finality](plain-restart-of-a-large-validator.md)
- [The PostgreSQL store lost digests, and refused documented set-ups](postgresql-session.md)
- [The power cut of 640 validators misses its deadline](power-cut-of-640-validators.md)
- [A restored validator recovered in an ended era, and forked the next one](recovery-in-an-ended-era.md)
- [Homes of an earlier release waited at a launch with a false reason](released-homes-waited-at-a-launch.md)
- [An upgrade ended the incarnation of a home that was restored long before](restore-marker-after-a-downgrade.md)
- [A restored founder finalized alone](restored-founder.md)
- [Dials of stopped nodes delayed the one that stops a restored founder](restored-founder-behind-a-dial-backlog.md)
- [A restored founder became active before a dialer could stop it](restored-founder-outran-the-dial.md)
- [A restored founder did not wait for listed nodes](restored-founder-with-pending-validators.md)
- [Four restored founders forked the network](restored-founders-of-a-larger-set.md)
- [A restored node ran while the store with its halt was down](restored-halt-with-a-store-that-is-down.md)
- [Restored peers confirmed an old block](restored-peers-confirmed-an-old-block.md)
- [Nodes did not return to a store that worked, or noticed its failure late](returning-to-a-digest-store.md)
- [Moved data could not be confirmed](rollback-marker-blamed-moved-data.md)
- [A sync and a restart hid a rollback that only missing blocks had shown](rollback-without-a-digest.md)
- [A second query offered no confirmation](second-query-offered-no-confirmation.md)
- [A downgrade hid a store from a confirmation](store-list-after-a-downgrade.md)
- [Hosts with different user IDs could not share a directory store](store-shared-by-two-user-ids.md)
- [The replacement of a transport key halted finality](transport-key-replacement-lost-the-digest.md)
- [Unused homes kept a valid launch marker](unused-homes-kept-their-launch-marker.md)
- [A recovery that ended within a view cost that view](vote-without-approval-at-the-end-of-recovery.md)

### Failover pairs

- [Both hosts of the only validator became active](both-hosts-of-a-quorum-key-became-active.md)
- [A replaced primary waited 16 blocks beside its own standby](displaced-primary-beside-its-standby.md)
- [A primary with a hung disk blocked its standby](hung-disk-blocked-takeover.md)
- [An interrupted primary waits while its standby is down](interrupted-primary-without-its-standby.md)
- [Validators that have changed hosts still count as pairs](moved-hosts-count-as-pairs.md)
- [Leaders of 6412435f list no partner](old-leaders-list-no-partner.md)
- [A pair with one upgraded host stopped a mass restart](half-upgraded-pair.md)
- [A slow primary yielded to a standby that nobody could register](slow-primary-yielded-in-a-mass-restart.md)
- [A host that took over during a view never got its proposal](standby-missed-the-proposal.md)
- [The manual let an operator end a pair during a wait](pair-ended-during-a-wait.md)
- [The record of a pair kept a host from going back to 6412435f](pair-record-blocked-a-downgrade.md)
- [The record of another key ended a pair](record-of-another-key-ended-a-pair.md)
- [Failover pairs with a third of the stake](pairs-with-a-third.md)
- [A relayed standby counted as validator 0](relayed-standby-counted-as-validator-zero.md)
- [Replaced primaries forked the ledger in a second partition](replaced-primaries-stayed-active.md)
- [A replaced primary confirmed an old block if its standby had been stopped](replaced-primary-with-a-cold-standby-confirmed-an-old-block.md)
- [A restarted replier let unregistered pairs fork the ledger](restarted-replier-forgot-pairs.md)
- [A new standby displaced its primary](restore-resumed-an-incarnation.md)
- [A resumed primary of a key with two thirds forked the ledger](resumed-primary-of-a-quorum-key.md)
- [Second hosts without a standby record forked the ledger](second-hosts-without-a-standby-record.md)
- [A silent standby confirmed an old block](silent-standby-confirmed-an-old-block.md)
- [A validator was active 30 blocks behind, beside standbys](stale-validator-beside-standbys.md)
- [A recovering instance blocked its standby](standby-blocked-by-recovering-instance.md)
- [A standby hid its relayed primary](standby-hid-its-relayed-primary.md)
- [A standby lacked the last block after a planned switch](standby-lacked-the-last-block-of-a-switch.md)
- [The standby of a large key served old balances](standby-of-a-large-key-serves-old-balances.md)
- [Standbys of a quorum forked the ledger in a partition](standbys-of-a-quorum.md)
- [A confirmation of half a pair outlasted its wait](waiver-outlasted-its-wait.md)

### Clocks

- [A backward correction disabled the limit on clock steps](backward-step-disabled-the-clock-limit.md)
- [A step of a quorum's clocks dated blocks in the future](clock-step-dates-blocks-ahead.md)
- [Nodes ignored the correction of slow clocks](corrected-clocks.md)
- [A cut-off node's old block passed as current, and a row was paid twice](current-block-with-a-slow-clock.md)
- [Opposite clock steps look like a long outage](opposite-clock-steps-look-like-a-long-outage.md)
- [A cut-off node with a slow clock acted as if it had the latest block](slow-clock-node-acted-current.md)
- [The alert for stalled finality was silent while block time was ahead](stall-alert-while-block-time-is-ahead.md)
- [Missing IDs stalled finality while block time was ahead](stall-on-ids-while-block-time-is-ahead.md)

### Peers and relays

- [Payments waited while two sites reached each other only through a third](attestations-through-relays.md)
- [Envelopes made an old release reconnect](envelopes-for-old-releases.md)
- [The fifth restart in one stall could not use a relay](fifth-restart-through-a-relay.md)
- [Small validators dialed the full mesh while the hubs recovered](full-mesh-during-slow-recovery.md)
- [A late relayed notice hid a confirmation](late-relayed-notice.md)
- [A status said "no permit is possible" while blocks were finalized](stale-relayed-notice.md)
- [A pruning validator refused payments in a non-transitive partition](lookups-through-relays.md)
- [A node that missed a new transport key stayed out](missed-transport-key.md)
- [A restored validator whose peers are all new stays out](node-without-a-known-peer.md)
- [A proxy hid a dead path](proxy-hid-a-dead-path.md)
- [A restarted validator could not recover through relays](recovery-through-relays.md)
- [A node without blocks took the session that would have stopped a restored founder](refused-unlisted-session.md)
- [The response to a relayed lookup took the silent connection](relayed-lookup-responses.md)
- [A link that closed its connections got no relay](reset-link-not-relayed.md)
- [A lookup of many old IDs never succeeded](slow-peer-lookups.md)
- [A restored validator never connected to a node that it had synced](synced-registration-never-dialed.md)

### Evidence and penalties

- [A peer acknowledged the copy of a vote that it dropped](acknowledged-copy-dropped.md)
- [`stored` and `convicted` need a quorum's disks](answers-need-a-quorum.md)
- [An offending replacement key later had "no penalty"](canceled-key-lost-its-penalty.md)
- [A lagging node answered `convicted` for a key that was paid out](convicted-after-payout.md)
- [A peer acknowledged a copy of evidence before its fsync](evidence-copy-acknowledged-before-its-fsync.md)
- [A syncing node withheld its evidence](evidence-held-by-a-syncing-node.md)
- [A restore right after the answer lost the evidence](evidence-lost-in-a-restore.md)
- [Former primaries confirmed a conviction after the payout](former-primaries-confirmed-a-conviction.md)
- [Two nodes without a connection never compared their votes](halves-at-unconnected-nodes.md)
- [Penalties that took over 6 slots](late-penalties.md)
- [A halted node answered `no_deposit` from disputed state](no-deposit-from-disputed-state.md)
- [After all validators were penalized, none could register](no-registration-after-all-penalties.md)
- [Two conflicting old aggregates were stored, and the offenders paid out](old-aggregates-were-not-compared.md)
- [A refused vote was `stored` on a retry, and never queued](refused-vote-stored-on-retry.md)
- [Two refused votes never met after both nodes restarted](refused-votes-lost-in-a-restart.md)
- [A restarted node with a slow clock called valid evidence invalid](restarted-node-called-evidence-invalid.md)
- [Evidence with a key of protocol version 1 needed a checkpoint](version-1-keys-in-evidence.md)
- [Vote checks prolonged a stall](vote-checks-prolonged-a-stall.md)
- [Votes that come after the last approval of a payout](votes-after-the-last-approval.md)
- [An offender filled its own quotas](votes-beyond-the-quotas.md)
- [A vote for a certified link stayed on one node](votes-for-certified-links.md)
- [Two votes of a quorum were never compared](votes-of-a-quorum.md)

### Forks and halts

- [camt.053 of a period before a fork failed as disputed](camt-before-a-fork.md)
- [A checkpoint of another branch stopped the node](checkpoint-of-another-branch-stops-the-node.md)
- [A node ignored a checkpoint of another chain](checkpoint-of-another-chain.md)
- [Two partitioned validators refuted a halt for each other](cut-off-validators-refuted-a-halt.md)
- [A refuted claim of a halt hid the next one for 5 minutes](suspicion-pause.md)
- [A fork went unnoticed after a transport key was replaced](fork-between-unlisted-nodes.md)
- [A backup with an earlier transport key lost the halt](halt-marker-names.md)
- [A node that halted at a snapshot's height served no statement after a restart](halted-node-at-a-snapshot-served-no-statement.md)
- [A restored, halted node served old balances as current](halted-node-below-the-fork.md)
- [An inbox withheld the events before a fork](inbox-after-a-fork.md)
- [A fork report without slashable evidence](invented-forks.md)
- [A late node served receipts between two forks unmarked](late-node-knew-only-a-higher-fork.md)
- [A node that synced from halted peers served disputed blocks unmarked](late-node-served-a-disputed-block.md)
- [A halted node forgot its halt](lost-halt.md)
- [Nodes kept running beside an old fork](old-forks.md)
- [A validator's own role refuted the halt of its peers](own-vote-refuted-a-halt.md)
- [A restart or a slow clock ended the suspicion of a fork](restart-forgot-a-suspected-fork.md)
- [A halted node whose home was restored had no fork report](restored-halted-node-lacked-its-report.md)
- [A node that was shown a valid fork report kept settling](shown-fork-report-did-not-halt.md)
- [The statement of a fork's other branch was truncated](statement-of-the-other-branch.md)
- [`verify` discarded the report of a fork that had halted every node](verify-discarded-a-halting-fork.md)
- [A home that had halted under protocol version 1 gave no statement and no fork report](version-1-halted-home-unusable.md)

### Successor networks and repayment

- [The export ignored the candidates of a home with a lower tip](candidate-of-a-home-with-a-lower-tip.md)
- [A chosen block kept the transfers of a revoked key](chosen-block-kept-a-revoked-key.md)
- [An export from a chosen branch ignored conflicting owner keys](chosen-branch-ignores-owner-key-conflict.md)
- [An export from a chosen branch repaid a key that this branch had revoked](chosen-branch-repays-revoked-key.md)
- [One flipped bit in a backup's journal passed the audit, and the export lost transfers](damaged-journal-passed-the-audit.md)
- [A successor refused for good an `EndToEndId` that a discarded block had rejected](discarded-id-without-markers.md)
- [`genesis export` accepted a home that had lost its latest blocks](export-accepted-a-lowered-tip.md)
- [No successor could be exported after each branch had removed the other's validators](export-after-mutual-removals.md)
- [Two members exported different genesis files from one block](export-depended-on-the-own-slasher.md)
- [One damaged snapshot made the export fail](export-failed-on-a-damaged-snapshot.md)
- [A successor kept a validator whose two votes were in the given homes](export-ignored-old-votes.md)
- [`genesis export` named one missing block, and passed damaged logs of votes](export-names-all-missing-data.md)
- [An export failed if another branch's home had pruned](export-needs-other-homes-old-blocks.md)
- [`genesis export` accepted a last block without valid certificates](export-of-an-uncertified-tip.md)
- [An export omitted a damaged unfinalized block](export-omitted-a-damaged-candidate.md)
- [The fork procedure did not list address updates and withdrawals](fork-procedure-omitted-operations.md)
- [A successor paid a new export while its reused EndToEndId was free](free-end-to-end-id-on-a-successor.md)
- [Funds that both branches had spent were not listed](funds-spent-on-both-branches.md)
- [`--remove-validator 0,3` was refused](index-list-starting-with-zero.md)
- [A successor refused a payment whose other reference was any old ID](inherited-reference-refused.md)
- [A successor paid unusual rewrites again, and refused ordinary IDs](markers-replace-the-search.md)
- [After all validators were penalized, no successor could be exported](no-successor-after-all-penalties.md)
- [A payment that was made on both branches under different IDs was repaid twice](payment-of-both-branches-repaid-twice.md)
- [A network that had lost its quorum served no statements after a restart](predecessor-served-no-statement.md)
- [On a successor, a raised minimum deposit removed a founder](raised-minimum-on-a-successor.md)
- [`genesis repay` repeated a payment that `pay` had in flight](repay-concurrent-with-pay.md)
- [`genesis repay` paid a message that `pay` had settled on the successor](repay-doubled-a-fallback-payment.md)
- [`genesis repay` paid a transfer that its member had already repeated under a new ID](repay-doubled-a-manual-repetition.md)
- [Repayments were reordered into a deadlock](repay-gridlock.md)
- [`genesis repay` paid a theft from a member that the other branch had suspended](repay-ignored-a-suspension.md)
- [`genesis repay` repeated a payment that `pay` had settled as a changed export](repay-missed-a-changed-export.md)
- [`genesis repay` repeated a payment of commit 3c61a0d after its new export](repay-missed-an-export-of-a-released-payment.md)
- [`genesis repay` paid a settled `UETR` again](repay-missed-the-same-uetr.md)
- [`genesis repay` paid the new holder of a member name](repay-paid-a-new-holder-of-a-name.md)
- [A key that a revoked owner key had installed was repaid](repay-pays-key-of-revoked-owner.md)
- [A payment was returned twice after a fork](repay-returns-twice.md)
- [The return of a payment was repaid without the payment](repay-returns-unpaid-payment.md)
- [Half of an all-or-nothing transaction was repaid](repay-splits-atomic-transaction.md)
- [`genesis repay` waited without end, although no shortfall was listed](repay-waited-without-a-shortfall.md)
- [`genesis repay` paid a pain.001 that had been repeated](repayment-of-a-repeated-pain-001.md)
- [`genesis repay` paid a repeat that had a new UETR and TxId](repayment-under-new-bank-references.md)
- [`genesis repay` paid a transfer that its member had repeated](repayment-under-a-new-id.md)
- [A discarded rejection blocked a return on the successor](return-blocked-by-a-discarded-rejection.md)
- [A successor refused every payment with an old EndToEndId](reused-end-to-end-id-on-a-successor.md)
- [A successor's statement from its genesis time omitted a block](statement-at-the-genesis-time.md)
- [A slashed vote key validated again on a successor](successor-accepts-slashed-key.md)
- [A convicted validator kept its deposit on the successor](successor-drops-convicted.md)
- [The example of docs/successor.md failed](successor-example.md)
- [A successor gave a member's accounts to a key against which it had objected](successor-ignored-an-objection.md)
- [On a successor, `pay` needed both of two nodes](successor-needed-both-nodes.md)
- [On a successor, `pay` needed every `--node`](successor-needed-every-node.md)
- [After a loss of stake, the successor omitted the last settled block](successor-omitted-the-last-block.md)
- [A successor's statement for an earlier period was complete and wrong](successor-statement-before-genesis.md)
- [A successor suspended a member that the chosen branch had resumed](successor-undid-a-resumption.md)
- [A successor repaid the open payment of a suspended payer](suspended-payers-open-payment-was-repaid.md)
- [The export accepted a halted node's truncated journal](truncated-journal-of-a-halted-node.md)

### Ledger rules, keys and governance

- [Canceled approvals were valid again when their key returned](approvals-after-a-key-change.md)
- [A new owner key's approvals were refused after 32 key changes](current-owner-key-refused.md)
- [A forced withdrawal left a deposit below the minimum](forced-withdrawal-below-minimum.md)
- [Slashed validators settled transfers and passed proposals](governing-without-stake.md)
- [Gridlock resolution never saw both payments of a pair](gridlock-turns-never-coincided.md)
- [Holds let twice a daily limit settle in 24 hours](holds-doubled-a-daily-limit.md)
- [A removal postponed a running payout](postponed-payout.md)
- [A payment key blocked its member's validators](predictable-activation-ids.md)
- [`proposal approve` could sign another proposal than the one shown](proposal-substitution.md)
- [A queued payment to its own account settled without funds](queued-payment-covered-itself.md)
- [A queued payment to its own account blocked a cycle](own-account-payment-blocked-a-cycle.md)
- [After a raise of the minimum deposit, one exit removed other founders](raised-minimum-removed-founders.md)
- [A replaced owner key kept the thief's decryption key](replaced-owner-key-kept-the-decryption-key.md)
- [A replaced key could recover a restored owner key](restored-owner-key.md)
- [A slashed member got the rewards of its replaced vote key](rewards-of-a-replaced-key.md)
- [A suspension left a thief's holds and queued payments](suspension-left-open-payments.md)
- [A minimum deposit took over the network](takeover-by-a-small-deposit.md)
- [A threshold key was accepted as a payment key](threshold-key-as-payment-key.md)

### Storage, sync and archives

- [No node pruned headers if an earlier release had pruned the first blocks everywhere](unattested-headers-never-pruned.md)
- [A node whose data was removed kept running, and gave no finalizing vote](removed-journal-stalled-finality.md)
- [The archive misjudged three kinds of damage](archive-damage-detection.md)
- [A node pruned onto a store that ignores `Range`](archive-ignored-range.md)
- [Archive requests went to `HTTP_PROXY`](archive-proxy-variables.md)
- [A slow host never fetched its history](backfill-discarded-slow-verifications.md)
- [A node never repaired bodies that its peers had only in their archives](backfill-ignored-archives.md)
- [A node without retention answered pruned](damaged-block-reported-as-pruned.md)
- [A damaged checkpoint prevented the start](damaged-checkpoint.md)
- [A damaged finality proof was never repaired once peers had pruned the block](damaged-proof-of-a-pruned-block.md)
- [A damaged record of lost blocks counted as absent](damaged-record-of-lost-blocks.md)
- [A new node never pruned if the first blocks were lost everywhere](empty-journal-blocked-pruning.md)
- [After a start, a proof from genesis waited for all eras to be read](first-proof-read-every-era.md)
- [An erased node waited for its backfill after an upgrade from version 1](frontier-ignored-behind-a-checkpoint.md)
- [The status reported a complete history while blocks were missing](history-complete-with-missing-blocks.md)
- [New archive nodes attested blocks that they could not prove](history-tree-gaps.md)
- [A hung archive delayed new payments by 10 s](hung-archive-delayed-payments.md)
- [One block without a source stopped the copy of all later IDs](id-import-stopped-at-one-block.md)
- [A damaged archive could stop all payments once the validators were replaced](ids-lost-with-archive.md)
- [A truncated index table was never repaired](index-tables-are-scrubbed.md)
- [Lost ID lists were neither reported nor copied again](lost-id-lists-never-repaired.md)
- [Snapshots above a lowered tip lost their packs](packs-lost-after-lowered-tip.md)
- [A restarted archive node could delete a group before it knew its pending attestations](pending-attestations-at-start.md)
- [EIO on one replaceable file made every start exit](read-error-prevented-start.md)
- [Read errors during one start deleted the IDs of all pruned blocks](read-errors-deleted-pruned-ids.md)
- [One refused start of commit c1218f3 made the blocks since the upgrade unreachable](refused-rollback-skipped-blocks.md)
- [A restart at a snapshot's height proved no balance without a quorum](restart-at-a-snapshot-proved-no-balance.md)
- [An archive node that went back to 6412435f never attested again](archive-node-after-a-downgrade.md)
- [A receipt was unavailable while its node pruned headers](header-fetch-raced-with-pruning.md)
- [A backup that lacked blocks exited with 0](incomplete-backup-exited-with-0.md)
- [A power cut removed files that a command had reported as written](output-files-lost-in-a-power-cut.md)
- [After a power loss, `genesis export` refused a home that had lost no vote](torn-vote-log-counted-as-damage.md)
- [Damage at the end of a log of votes let an offender keep its deposit](damaged-tail-of-a-vote-log.md)
- [A successor from a backup lacked a settled transfer](export-accepted-a-backup.md)
- [A successor from a backup's `data` lacked a settled transfer](export-accepted-the-data-of-a-backup.md)
- [Restores in quick succession lose old blocks](restores-before-the-backfill.md)
- [One start of commit 3c61a0d on a pruned home of protocol version 4 erased its ledger](rollback-erased-version-4-home.md)
- [Nodes with different user IDs could not share an archive directory](shared-archive-directory.md)
- [One bucket counted as three stores](shared-bucket-identity.md)
- [A slow archive made every attempt of a client time out](slow-archive-outlasted-the-client.md)
- [A distant sync source stayed throttled after one late response](slow-source-stayed-throttled.md)
- [A restore chose a snapshot, and then replayed](snapshot-beside-replay.md)
- [One start hid the loss of a store's checkpoint](start-hid-lost-checkpoint.md)
- [A sync filled a slow link with repetitions](sync-filled-a-slow-link-with-repetitions.md)
- [A torn record could hide the next one](torn-record-hid-the-next.md)
- [`archive verify` called an intact index damaged](unindexed-archive-called-damaged.md)
- [One unreadable snapshot made all later ones fail](unreadable-snapshot-stopped-snapshots.md)
- [A pruned node that could not use its snapshots reset itself to height 0](unusable-snapshot-reset-pruned-node.md)
- [The checkpoint of an upgraded node counted as given](upgraded-checkpoint-counted-as-given.md)
- [Full archive nodes all withdrew one group, or deleted what a late attestation covered](withdrawal-ties-and-pending-attestations.md)
- [Archive nodes of two releases disagreed on a block's summary](summaries-of-two-releases.md)

### Limits of the API

- [Abandoned lookups blocked other members](abandoned-lookups.md)
- [`POST /v1/balances` accepted 50,001 accounts](balances-account-limit.md)
- [Many busy members got a small one refused](busy-members-shut-out-a-small-one.md)
- [Connections, unfinished headers and buffered bodies exhausted memory](connections-exhausted-memory.md)
- [One client's connections evicted another's](evictions-hit-other-clients.md)
- [An empty amount returned a whole payment](empty-json-values.md)
- [One entry page took 1.7 GiB](entry-page-memory.md)
- [Streams of final outcomes stopped finality](final-outcome-streams-stopped-finality.md)
- [Does a flood of single transfers delay other members?](flood-of-single-transfers.md)
- [TLS handshakes had no budget](handshakes-had-no-budget.md)
- [A crowd of TLS clients kept a node from accepting any](handshakes-for-clients-that-had-left.md)
- [HEAD on a stream leaked its permit](head-request-on-a-stream.md)
- [Connections without the token exhausted memory](http2-frame-buffers.md)
- [A build with Go 1.27 dropped HTTP/2 requests](http2-hooks-in-go-1-27.md)
- [An inbox page of 66 payments took 750 MB](inbox-page-memory.md)
- [An inbox delivered one event per page](later-messages-filled-an-inbox-page.md)
- [A keeper's hedge queued behind the job that it hedged](keeper-hedge-queued-behind-its-job.md)
- [Retries of members without a keeper filled their node](keeperless-retries.md)
- [A lookup of many old blocks never finished](lookup-of-many-old-blocks.md)
- [Lookups of old IDs exhausted memory](lookups-retained-batches.md)
- [Merged groups shared one member's errors and delays](merged-groups-shared-errors-and-delays.md)
- [A member fell behind for a minute after it had repeated old IDs](isolated-member-fell-behind.md)
- [Responses lacked `Retry-After` and `Marrow-Disputed`](missing-response-headers.md)
- [Some requests of peers had no budget of CPU time](peer-request-budgets.md)
- [Dropped transactions stayed pending after a snapshot sync](pending-after-a-snapshot-sync.md)
- [Readers of one route delayed everyone](route-budgets.md)
- [Two limits of reads stay open](read-limits-that-remain.md)
- [Scheduled reads held back receipts](scheduled-reads-held-back-receipts.md)
- [A small member waited for a turn of each busy one](small-member-waited-for-each-busy-one.md)
- [Stalled uploads shut out other members](stalled-uploads.md)
- [Statements of accepted holds exhausted a node's memory](statements-of-holds-exhausted-memory.md)
- [Unread responses without a body exhausted memory](streams-outside-handlers.md)
- [Clients without the token used up the limit of large headers](tokenless-large-headers.md)
- [Unfinished lookups blocked reads](unfinished-lookups-held-permits.md)
- [Unfinished small uploads exhausted memory](unfinished-small-uploads.md)
- [Unread responses exhausted memory and blocked probes](unread-responses.md)

### Clients, statements and answers

- [The activation of version 5 delayed pending transfers by three slots](activation-delayed-pending-transfers.md)
- [A node that was behind denied a new member](behind-node-denied-member.md)
- [Clients stayed on a node that had lost its peers](connection-to-a-removed-node.md)
- [The wait for counted entries outlasted a short timeout](counted-entries-outlasted-the-timeout.md)
- [A shutdown ended a CSV statement as a success](csv-statement-truncated-at-shutdown.md)
- [A dishonest node made a settled payment look unpaid](dishonest-node-denied-a-payment.md)
- [A transaction with a distant expiry was retried until the timeout](distant-expiry-retried.md)
- [Entries and statements could contradict their query](entries-outside-the-query.md)
- [`WatchEntries` fell behind at 4,000 transfers per second](entry-feed-fell-behind.md)
- [Exit code 1 for settled transfers](exit-code-denied-settled-transfer.md)
- [A response called a settled ID expired](expired-for-settled-id.md)
- [A failover led to another network](failover-to-another-network.md)
- [A dishonest node misstated balances, rewards and details, and omitted entries](false-balances.md)
- [Statements and `watch` printed a dishonest node's transfers](false-entries.md)
- [A slow, limited or silent token stopped a gateway](gateway-and-token.md)
- [A dishonest node passed the genesis balance as the latest one](genesis-balance-passed-as-latest.md)
- [A receipt was verified against the node's own genesis](genesis-through-a-tunnel.md)
- [Honest nodes behind a load balancer were called liars](heights-behind-a-load-balancer.md)
- [One dishonest node had an ID paid twice](id-paid-twice-through-a-dishonest-node.md)
- [An inbox checked its count only on the last page](inbox-counts.md)
- [Exit code 1 for a settled transfer on a lagging node](lagging-node-denied-settled-transfer.md)
- [A long statement timed out after a change of stakes](long-statement-times-out.md)
- [A node that restarted without a quorum served no receipt](no-receipts-during-recovery.md)
- [`Client.Pay` sent transfers beside an invalid one](pay-checks-deadlines-first.md)
- [An expired transfer stayed pending](pending-after-expiry.md)
- [A node that skipped blocks answered pending for a settled ID](pending-after-skipped-blocks.md)
- [A gateway dated its registry by the arrival](registry-dated-by-its-block.md)
- [A gateway with a removed key served another member](removed-key-of-a-gateway.md)
- [A resumed statement had entries before its start](resumed-statement-ignored-from.md)
- [Transfers of a removed key stayed pending](revoked-key-stayed-pending.md)
- [Bytes were refused at the height where they settled](settled-bytes-refused.md)
- [Wrong figures in blocks and in the explorer](settled-count.md)
- [A statement with a deposit in a large block failed on a slow link](slow-block-download.md)
- [`pay` saw no current block on a slow network](slow-blocks-were-never-current.md)
- [`statement --stale` failed below the saved checkpoint](stale-statement-below-the-checkpoint.md)
- [A dishonest node closed a statement at an old block](statement-closed-at-an-old-block.md)
- [`SubmitStream` withheld a settled result](submit-stream-late-results.md)
- [`SubmitStream.Wait` panicked beside `Send`](submit-stream-wait.md)
- [Unknown outcomes were reported as unpaid](unknown-is-not-unpaid.md)
- [`watch` ended a minute after a new era](watch-ended-after-new-era.md)
- [`watch` ended when a lagging node did not know a payer](watch-ended-on-a-new-payer.md)
- [`watch` skipped its audits without a note](watch-skipped-its-audits.md)
- [Without a genesis, `watch` stayed on a partitioned node](watch-stayed-on-partitioned-node.md)
- [A recall stopped an inbox in XML](xml-inbox-stopped.md)
- [The zero time as a bound selected all entries](zero-time-bound.md)
- [One node's denial or refusal was final](unproven-denials-were-final.md)

### Repeated payments and payment files

- [A node that was cut off let a row be paid twice](aliases-on-a-cut-off-node.md)
- [A reformatted ID of 5a69bec9 was paid again](amount-ids-of-version-4.md)
- [A false expiry of an approved file was accepted](approved-file-false-expiry.md)
- [A file with approvals was missed while in flight](approved-file-without-a-lease.md)
- [Approved files were refused after 65,536 IDs](approved-files-refused.md)
- [An interrupted backfill ended the search for earlier payments](backfill-ended-the-search.md)
- [A deposit had no camt.053 statement](camt-of-a-deposit.md)
- [A changed ID was paid again if its entry was pruned, and numeric IDs timed out](changed-id-in-a-history-gap.md)
- [A changed ID was paid again while the first run was in flight](changed-id-in-flight.md)
- [A message with a conflicting ID paid an invoice twice](conflict-in-a-message.md)
- [A customer's `EndToEndId` blocked another payment's `TxId`](customer-reference-blocked-a-transaction-id.md)
- [A new export with other descriptive data was paid again](descriptive-data-changed-identity.md)
- [A second payee of one name was refused as a repeat](equal-names-in-a-cumulative-export.md)
- [A payment key missed new exports, and refused distinct payments](fingerprint-in-its-own-stanza.md)
- [A first payment without a lease was missed while in flight](first-payment-without-a-lease.md)
- [A gateway paid a message with a local time twice](gateway-time-zone.md)
- [In-flight lists missed a row, and blocked correct runs](in-flight-lists-missed-and-blocked-runs.md)
- [A message that commit 469af79 had paid under its `InstrId` was paid again](instruction-id-with-a-misdecoded-text.md)
- [Ctrl-C during the lease's submission blocked the corrected file](interrupted-lease-was-kept.md)
- [A lagging node hid the row of a pacs.008](lagging-node-hid-a-row.md)
- [Any key of a member could use up the lease IDs of `tx submit`](lease-ids-used-by-another-key.md)
- [The leases of approved transfers caused timeouts](leases-of-approved-transfers.md)
- [Runs on two machines paid one payment under two IDs](leases-of-payment-runs.md)
- [A message paid the bank's account instead of the customer's](message-account-misrouted.md)
- [Messages and camt.053 statements took unbounded memory](message-memory.md)
- [A payment of commit 3c61a0d was paid again, or confirmed another](new-export-after-3c61a0d.md)
- [A new export with a text in another Unicode form was paid again](new-export-in-another-unicode-form.md)
- [Concurrent runs of one user paid two exports of one payment](new-export-in-flight.md)
- [A payment was paid again after an export with a new UETR](new-export-of-a-payment.md)
- [A pruning node paid an export with a new UETR and a new date again](new-export-of-a-pruned-payment.md)
- [A payment was paid again under its `InstrId`](new-export-with-only-an-instruction-id.md)
- [A new export with another form of an account was paid again](new-export-with-other-accounts.md)
- [A new export with another kind of reference and another account form was paid twice](new-export-with-replaced-references.md)
- [An export with only a new `InstrId` was paid again](new-instruction-id-paid-again.md)
- [A gateway used up IDs for temporary causes](no-void-payments.md)
- [`pay` took an old missing body for a pruned one](old-missing-body-taken-for-pruned.md)
- [An export that kept only its `InstrId` was paid again](omitted-end-to-end-id-paid-again.md)
- [A return had several outcomes](one-outcome-of-a-return.md)
- [Details were encrypted to the wrong keys](outdated-readers.md)
- [`tx submit` gave two remedies for a partly paid file](partly-paid-file-had-two-remedies.md)
- [A partly paid signed file blocked its remaining rows for 5 minutes](partly-paid-file-kept-its-lease.md)
- [A pruning node paid a new export again in a message with other payees](pruned-entries-of-another-payee.md)
- [Many equal payments made the search time out](quadratic-search.md)
- [`pay --queue` lost rows and their order](queued-files.md)
- [Messages acted on other payments than they quoted](quoted-payments.md)
- [A pending ID skipped the check of readers](readers-of-a-pending-id.md)
- [A valid message was refused while a killed run's payment settled](receipt-between-two-lookups.md)
- [Next month's rent got `ACSC`, and was not paid](recurrence-confirmed-as-a-resend.md)
- [Some refused messages had no status report](refused-message-without-an-answer.md)
- [A final refusal in the second pass exited with 3](refused-second-pass-exited-with-3.md)
- [A rejected recall could never be sent](rejected-recalls.md)
- [A payment key repeated what commit 3c61a0d had paid under an InstrId](released-instruction-id-paid-again.md)
- [A repeated command of an earlier release got `id_conflict`](released-operation-called-a-conflict.md)
- [A transfer of commit 3c61a0d confirmed a similar payment](released-tag-confirmed-a-similar-payment.md)
- [A transfer of commit 3c61a0d still confirmed a payment with other details](released-transfer-confirmed-other-details.md)
- [An inbox page and a search never finished](reads-that-outlast-the-timeout.md)
- [A camt.053 with many returns sent nothing for minutes](statement-with-many-returns.md)
- [A reordered pacs.004 without RtrIds was paid twice](reordered-returns-without-ids.md)
- [A resent payment with only an InstrId was rejected](resend-with-only-an-instruction-id.md)
- [A resent message was rejected although its payment had settled](resent-messages.md)
- [A resent pacs.004 without an RtrId was paid twice](resent-return-without-an-id.md)
- [A settled return was refused after its key was removed](return-refused-after-key-removal.md)
- [A row that reused a message's ID was reported as settled](row-confirmed-by-a-message.md)
- [A CSV row was paid again from its pacs.008](row-repeated-as-pacs008.md)
- [The search for earlier payments timed out](search-for-earlier-payments-timed-out.md)
- [Exit code 1 for a settled file after its key was removed](settled-file-exits-1-after-key-rotation.md)
- [`tx submit` sent a file without its lease after about 128 others](signed-file-in-a-busy-window.md)
- [A 16-bit digest made a payment key refuse distinct payments](subject-digest-collision.md)
- [A payment for another invoice was answered with ACSC](tag-omitted-remittance-data.md)
- [`pay` refused a message whose text equals its `InstrId`](text-equal-to-instruction-id.md)
- [`pay` and `genesis repay` repeated a payment that `transfer` had in flight](transfer-without-a-lease.md)
- [A threshold key that had not signed could not read payment details](unpublished-key-holders.md)
- [A message that was saved as Unicode was paid again](xml-decoded-twice.md)

### Spreadsheets and tables

- [`pay` refused LibreOffice's `CEILING` and `FLOOR`](ceiling-of-libreoffice-refused.md)
- [`20270109.010` was refused after `20270109.009`](consecutive-ids-refused.md)
- [A freshly calculated half cent was refused as stale](decimal-tie-called-stale.md)
- [Fresh formula values were called stale, and a stale ID passed](formula-tolerance.md)
- [Freshly calculated text formulas were refused as stale](fresh-text-formula-called-stale.md)
- [An ID with a weekday or a fraction of a second was paid again](ids-with-a-weekday-or-a-fraction.md)
- [`2027.001` was paid again as `2027001`](more-rewrites-of-libreoffice.md)
- [Ordinary IDs were refused, and a rounded one was paid](ordinary-invoice-numbers.md)
- [A rewritten ID was paid again](rewritten-ids.md)
- [An unquoted amount with a comma and a unit paid its first digits](split-amount-with-unit.md)
- [The stale value of a formula was paid](stale-formula-values.md)
- [A refused file kept an earlier file's results](stale-results-file.md)
- [Two stray quotes merged rows](stray-quotes.md)
- [A row that a theme's color hid was paid](theme-colors.md)
- [A cut last cell paid another account or amount](truncated-last-cell.md)
- [The number format of a conditional rule was ignored](workbook-conditional-formats.md)
- [A cell that showed another value or currency was paid](workbook-number-formats.md)

### Operations and monitoring

- [A full or read-only archive looked healthy, and a merge outwaited its repair](archive-probe-only-read.md)
- [A read-only archive looked healthy after a restart](archive-probe-after-a-restart.md)
- [A missing `archive.toml` kept a validator from starting](missing-archive-credentials-at-start.md)
- [A gateway exited at its start if its token was away, or its nodes answered falsely](gateway-exited-at-its-start.md)
- [One node that omitted events blocked an inbox](omitting-node-blocked-an-inbox.md)
- [An outdated checkpoint and half a pair had no alert](protections-without-an-alert.md)
- [The trusted checkpoint stayed outdated for an hour after its repair](checkpoint-retry-after-an-hour.md)
- [A deleted `trust/` stayed missing without a warning](deleted-checkpoint-stayed-missing.md)
- [A proxy's `{}` counted as another network](empty-status-named-a-network.md)
- [A node never used a tmpfs that was unusable at its start](tmpfs-unusable-at-start.md)
- [A restored validator ignored its halt if tmpfs had a wrong mode](halt-marker-on-an-unusable-tmpfs.md)
- [`audit` passed a store that had lost its blocks](audit-of-a-truncated-store.md)
- [Backup and restore did not follow a symlinked data directory](backup-of-a-symlinked-data-directory.md)
- [The runbook's backup could fail its own check](backup-order.md)
- [Nodes with equal disks fill them at about the same time](disks-fill-together.md)
- [A proposal that was enacted between two scrapes raised no alert](enacted-proposal-alert.md)
- [The explorer confused IDs that differ in spaces](explorer-spaces-and-future-days.md)
- [The explorer shows a dishonest node's balances](explorer-trusts-its-node.md)
- [A failed node did not exit while its log reader was blocked](failed-node-with-a-blocked-log.md)
- [The credential for metrics could pay](metrics-token.md)
- [Ctrl-C did not end the passphrase prompt](passphrase-prompt-interrupt.md)
- [The restore renamed a mount point](restore-renamed-a-mount-point.md)
- [SIGHUP ended a node that was starting](sighup-during-start.md)
- [The warning of a stall named a running validator](stall-blamed-a-running-validator.md)
- [The status named no cause while payments waited for IDs](wait-for-ids-unreported.md)
- [A validator's node with a missing or wrong vote key was a silent observer](wrong-validator-key-unreported.md)

### Tests and checkers

- [The golden tests shared a saved checkpoint](golden-tests-shared-a-checkpoint.md)
- [Two JavaScript tests failed now and then](intermittent-javascript-tests.md)
- [A mutant depended on a rare seed](mutant-that-only-a-rare-seed-found.md)
- [Two client tests timed out under the race detector](proof-tests-timed-out.md)
- [The simulator charged stray votes to the execution of blocks](stray-votes-charged-as-transfers.md)
- [Tests failed on a busy machine](tests-that-assumed-speed.md)
- [The record check tested no upgrade from 6412435f](record-check-of-the-upgrade.md)
- [Checks of the lab that had been weakened](restored-checks-of-the-lab.md)
- [Three tests checked less than at commit 3c61a0d](three-weakened-tests.md)
- [Does the lab hide a bug by skipping entry proofs?](verified-reads-under-faults.md)
