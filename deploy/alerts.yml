# Prometheus alert rules. Each runbook annotation names a section that docs/runbook.md has or links to.
groups:
  - name: marrow
    interval: 15s
    rules:
      - alert: MarrowNodeDown
        expr: up{job="marrow"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node does not serve its metrics.
          runbook: A node is down

      - alert: MarrowFinalityStalled
        expr: marrow_finality_age_seconds > 8 * marrow_slot_seconds
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The last finalized block is {{ $value | humanizeDuration }} old.
          runbook: A halt of finality

      - alert: MarrowRecoveryStalled
        expr: marrow_state{state="recovering"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has been recovering for 5 minutes.
          runbook: A halt of finality

      - alert: MarrowNotReady
        expr: avg_over_time(marrow_ready[4m]) < 0.5
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The node is not ready. Its status says what it waits for.
          runbook: A node is not ready

      - alert: MarrowRefusingPayments
        expr: marrow_warning{code="refusing_payments"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The node refuses all payments. Its status has the error.
          runbook: A node refuses all payments

      # The averages keep a condition that comes and goes from resetting its alert.
      - alert: MarrowSlowPayments
        expr: avg_over_time(marrow_warning{code="slow_payments"}[4m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Blocks become final more than half a slot after their slot.
          runbook: Slow payments

      - alert: MarrowSlowDisk
        expr: avg_over_time(marrow_warning{code="slow_disk"}[4m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Each block waits more than a quarter of a slot for this node's disk.
          runbook: A slow disk

      - alert: MarrowLinkFull
        expr: avg_over_time(marrow_warning{code="full_link"}[4m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Messages to most peers queue or are lost.
          runbook: A full link

      - alert: MarrowLateStake
        expr: avg_over_time(marrow_warning{code="late_stake"}[4m]) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A third of the stake is late, and delays payments. The status names the members.
          runbook: Late validators

      - alert: MarrowWrongValidatorKey
        expr: marrow_warning{code="wrong_validator_key"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The validator does not vote, because its validator.key is missing or is not the registered key.
          runbook: Missed votes and clock offset

      - alert: MarrowMissedVotes
        expr: increase(marrow_missed_votes_total[5m]) / (delta(marrow_finalized_height[5m]) > 0) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator's vote is missing from {{ $value | humanizePercentage }} of the recent blocks.
          runbook: Missed votes and clock offset

      - alert: MarrowWaitingForRegisteredStake
        expr: marrow_warning{code="waiting_for_registered_stake"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A quorum is connected, but too little of it is registered. The status names whom finality needs.
          runbook: The network waits for registered stake

      - alert: MarrowDigestStoreFailing
        expr: marrow_warning{code="digest_store_failing"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The validator uses tmpfs, because its digest store fails. Its status has the error.
          runbook: Persistent digest stores

      - alert: MarrowCheckpointNotSaved
        expr: marrow_warning{code="checkpoint_not_saved"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot update its trusted checkpoint. Its status has the error.
          runbook: An outdated checkpoint

      - alert: MarrowPairLacksPartner
        expr: marrow_lacks_partner == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The other host of this failover pair is not connected, so it can neither take over nor join a mass restart.
          runbook: Failover pairs

      - alert: MarrowFewPersistentStores
        expr: marrow_persistent_stake_ratio <= 1 / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the stake has a persistent digest store, so a power cut of all needs an operator.
          runbook: Persistent digest stores

      - alert: MarrowDuplicatedStake
        expr: marrow_duplicated_stake_ratio >= 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Failover pairs hold {{ $value | humanizePercentage }} of the stake, and count towards the faulty third.
          runbook: Failover pairs

      - alert: MarrowDuplicatedStakeUnsafe
        expr: marrow_duplicated_stake_ratio >= 1 / 3
        labels: {severity: critical}
        annotations:
          summary: Failover pairs hold {{ $value | humanizePercentage }} of the stake, so safety also needs every validator to be honest.
          runbook: Failover pairs

      # Validators tolerate an offset of a quarter slot (rule 2).
      - alert: MarrowClockOffset
        expr: abs(marrow_clock_offset_seconds) > marrow_slot_seconds / 8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock differs from the network's by {{ $value | humanizeDuration }}.
          runbook: Missed votes and clock offset

      - alert: MarrowDiskFullWithinThreeDays
        expr: predict_linear(marrow_disk_available_bytes[6h], 3 * 24 * 3600) <= 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: At the rate of the last 6 hours, the disk is full within 3 days.
          runbook: A full disk

      - alert: MarrowDiskFullWithinFourHours
        expr: predict_linear(marrow_disk_available_bytes[1h], 4 * 3600) <= 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: At the rate of the last hour, the disk is full within 4 hours.
          runbook: A full disk

      - alert: MarrowArchiveFailing
        expr: marrow_archive_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node cannot write, check or repair its archive. Its status has the error.
          runbook: A failing or incomplete archive

      - alert: MarrowArchiveNodeBehind
        expr: marrow_archive_nodes_behind > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} archive nodes are late, incomplete or have exited. "marrow archive nodes" names them.'
          runbook: Archive nodes

      - alert: MarrowArchiveNodeLacksBlock
        expr: marrow_archive_nodes_failing_samples > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} archive nodes do not serve a block that they attest. "marrow archive nodes" names them.'
          runbook: Archive nodes

      - alert: MarrowBlocksNotArchived
        expr: marrow_unattested_blocks > 8 * 1024
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: Too few archive nodes attest the last {{ $value }} blocks, so no node will delete them.
          runbook: Archive nodes

      - alert: MarrowArchiveNodesShareDomain
        expr: marrow_archive_domain_dominant == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: One failure domain has half or more of the archive nodes.
          runbook: Archive nodes

      - alert: MarrowArchiveIncomplete
        expr: marrow_archive_missing_blocks > 0 and delta(marrow_archive_missing_blocks[1h]) >= 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The archive lacks {{ $value }} blocks, and is not catching up.
          runbook: A failing or incomplete archive

      - alert: MarrowWaitingForIDs
        expr: marrow_warning{code="waiting_for_ids"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Payments wait for nodes that have the IDs of old blocks. The status says whose.
          runbook: Missing IDs

      - alert: MarrowIDsMissing
        expr: marrow_missing_id_blocks > 0 and (marrow_ready == 0 or delta(marrow_missing_id_blocks[30m]) >= 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node lacks the IDs of {{ $value }} blocks, and refuses payments or is not catching up.
          runbook: Missing IDs

      - alert: MarrowHalted
        expr: marrow_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: The node has halted on conflicting finality.
          runbook: A fork

      - alert: MarrowOldForkReported
        expr: marrow_fork_reported == 1 unless ignoring(state) marrow_state{state="halted"} == 1
        labels: {severity: warning}
        annotations:
          summary: The node has reported a fork that is older than the unbonding period, and keeps running.
          runbook: A fork

      # The count drops while a restored node catches up, so the baseline is the earlier maximum.
      # In the first hour of scraping there is none, and the minimum stands in for it.
      - alert: MarrowPenalty
        expr: >-
          marrow_validators{status="slashed"}
          - (max_over_time(marrow_validators{status="slashed"}[1d] offset 1h) or min_over_time(marrow_validators{status="slashed"}[1h]))
          > 0
        labels: {severity: critical}
        annotations:
          summary: "Validators slashed in the last hour: {{ $value }}."
          runbook: A penalty

      - alert: MarrowOwnerKeyReplacement
        expr: marrow_owner_key_proposals > 0
        labels: {severity: warning}
        annotations:
          summary: A proposal would replace a member's owner key. Object if that key is yours and is not lost.
          runbook: A lost owner key

      - alert: MarrowProposalAffectsMember
        expr: marrow_own_member_proposals > 0
        labels: {severity: critical}
        annotations:
          summary: A proposal would change or has changed the owner key, the payments or the stake of this node's member.
          runbook: A proposal affects your member

      - alert: MarrowReleaseOutdated
        expr: marrow_newer_release_stake_ratio > 1 / 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stake supports a protocol version that this node lacks."
          runbook: A new release

      - alert: MarrowCertificateExpiring
        expr: marrow_api_certificate_remaining_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The API's certificate expires in {{ $value | humanizeDuration }}.
          runbook: An expiring certificate
