# Run with: promtool test rules deploy/alerts_test.yml
# Each case lists all firing alerts, so it also checks that the healthy instances raise none.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a long outage alerts, and a restart does not
    interval: 15s
    input_series:
      - {series: 'up{job="marrow", instance="down"}', values: 0x24}
      - {series: 'up{job="marrow", instance="restarted"}', values: 1x22 0 0}
      - {series: 'marrow_state{state="recovering", instance="waiting"}', values: 1x24}
      - {series: 'marrow_state{state="recovering", instance="restarted"}', values: 0x22 1 1}
    promql_expr_test:
      - expr: &firing sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MarrowNodeDown", instance="down"}', value: 1}
          - {labels: '{alertname="MarrowRecoveryStalled", instance="waiting"}', value: 1}

  - name: the finality and clock thresholds scale with the slot
    interval: 1m
    input_series:
      - {series: 'marrow_slot_seconds{instance="short-slot"}', values: 2x3}
      - {series: 'marrow_slot_seconds{instance="long-slot"}', values: 60x3}
      - {series: 'marrow_finality_age_seconds{instance="short-slot"}', values: 1 1 30 90}
      - {series: 'marrow_finality_age_seconds{instance="long-slot"}', values: 1 1 30 90}
      - {series: 'marrow_clock_offset_seconds{instance="short-slot"}', values: -0.3x3}
      - {series: 'marrow_clock_offset_seconds{instance="long-slot"}', values: -0.3x3}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MarrowFinalityStalled", instance="short-slot"}', value: 1}
          - {labels: '{alertname="MarrowClockOffset", instance="short-slot"}', value: 1}
    alert_rule_test:
      - alertname: MarrowFinalityStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: short-slot}
            exp_annotations: {summary: The last finalized block is 1m 30s old., runbook: A halt of finality}

  - name: frequent missed votes alert, and rare ones across a counter reset do not
    interval: 1m
    input_series:
      - {series: 'marrow_finalized_height{instance="frequent"}', values: 0+30x10}
      - {series: 'marrow_finalized_height{instance="rare"}', values: 0+30x10}
      - {series: 'marrow_missed_votes_total{instance="frequent"}', values: 0+6x10}
      - {series: 'marrow_missed_votes_total{instance="rare"}', values: 900+1x4 0+1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MarrowMissedVotes", instance="frequent"}', value: 1}

  - name: persistent stores on exactly half of the stake alert, as do a lasting wait and a failing store
    interval: 1m
    input_series:
      - {series: 'marrow_persistent_stake_ratio{instance="half"}', values: 0.5x6}
      - {series: 'marrow_persistent_stake_ratio{instance="majority"}', values: 0.501x6}
      - {series: 'marrow_warning{code="waiting_for_registered_stake", instance="waiting"}', values: 0x4 1 1}
      - {series: 'marrow_warning{code="digest_store_failing", instance="failing"}', values: 1x6}
      - {series: 'marrow_warning{code="digest_store_failing", instance="restarted"}', values: 0x4 1 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="MarrowFewPersistentStores", instance="half"}', value: 1}
          - {labels: '{alertname="MarrowWaitingForRegisteredStake", instance="waiting"}', value: 1}
          - {labels: '{alertname="MarrowDigestStoreFailing", instance="failing"}', value: 1}

  - name: duplicated stake warns from a fifth, and is critical at once from a third
    interval: 1m
    input_series:
      - {series: 'marrow_duplicated_stake_ratio{instance="tenth"}', values: 0.1x3}
      - {series: 'marrow_duplicated_stake_ratio{instance="quarter"}', values: 0.25x3}
      - {series: 'marrow_duplicated_stake_ratio{instance="third"}', values: 0 0 0 0.3333333333333333}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="MarrowDuplicatedStake", instance="quarter"}', value: 1}
          - {labels: '{alertname="MarrowDuplicatedStakeUnsafe", instance="third"}', value: 1}

  - name: disk alerts follow the time to full
    interval: 1m
    input_series:
      - {series: 'marrow_disk_available_bytes{instance="constant"}', values: 100x90}
      - {series: 'marrow_disk_available_bytes{instance="week"}', values: 10080-1x90}
      - {series: 'marrow_disk_available_bytes{instance="day"}', values: 1440-1x90}
      - {series: 'marrow_disk_available_bytes{instance="hours"}', values: 240-1x90}
    promql_expr_test:
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="MarrowDiskFullWithinThreeDays", instance="day"}', value: 1}
          - {labels: '{alertname="MarrowDiskFullWithinThreeDays", instance="hours"}', value: 1}
          - {labels: '{alertname="MarrowDiskFullWithinFourHours", instance="hours"}', value: 1}

  - name: a fork raises one alert at once
    interval: 1m
    input_series:
      - {series: 'marrow_state{state="halted", instance="halted"}', values: 0 1}
      - {series: 'marrow_state{state="halted", instance="running"}', values: 0 0}
      - {series: 'marrow_fork_reported{instance="halted"}', values: 0 1}
      - {series: 'marrow_fork_reported{instance="running"}', values: 0 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 45s, exp_samples: []}
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="MarrowHalted", instance="halted"}', value: 1}
          - {labels: '{alertname="MarrowOldForkReported", instance="running"}', value: 1}

  - name: a failing or stalled archive alerts, and a short outage or a repair does not
    interval: 1m
    input_series:
      - {series: 'marrow_archive_failing{instance="failing"}', values: 0x60 1x9}
      - {series: 'marrow_archive_failing{instance="healthy"}', values: 0x67 1x2}
      - {series: 'marrow_archive_missing_blocks{instance="stalled"}', values: 1024x70}
      - {series: 'marrow_archive_missing_blocks{instance="healthy"}', values: 9000-100x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="MarrowArchiveFailing", instance="failing"}', value: 1}
          - {labels: '{alertname="MarrowArchiveIncomplete", instance="stalled"}', value: 1}

  - name: archive nodes that stay behind, fail samples or share a domain alert, and a restart does not
    interval: 1m
    input_series:
      - {series: 'marrow_archive_nodes_behind{instance="failing"}', values: 1x70}
      - {series: 'marrow_archive_nodes_behind{instance="healthy"}', values: 0x40 1x29}
      - {series: 'marrow_archive_nodes_failing_samples{instance="failing"}', values: 2x70}
      - {series: 'marrow_archive_nodes_failing_samples{instance="healthy"}', values: 0x60 1x9}
      - {series: 'marrow_unattested_blocks{instance="failing"}', values: 9000+30x70}
      - {series: 'marrow_unattested_blocks{instance="healthy"}', values: 100+30x70}
      - {series: 'marrow_archive_domain_dominant{instance="failing"}', values: 1x70}
      - {series: 'marrow_archive_domain_dominant{instance="healthy"}', values: 0x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="MarrowArchiveNodeBehind", instance="failing"}', value: 1}
          - {labels: '{alertname="MarrowArchiveNodeLacksBlock", instance="failing"}', value: 1}
          - {labels: '{alertname="MarrowBlocksNotArchived", instance="failing"}', value: 1}
          - {labels: '{alertname="MarrowArchiveNodesShareDomain", instance="failing"}', value: 1}

  - name: missing IDs alert unless a ready node is copying them
    interval: 1m
    input_series:
      - {series: 'marrow_missing_id_blocks{instance="refusing"}', values: 9000-100x10}
      - {series: 'marrow_ready{instance="refusing"}', values: 1x3 0x6}
      - {series: 'marrow_missing_id_blocks{instance="stalled"}', values: 9000x10}
      - {series: 'marrow_ready{instance="stalled"}', values: 1x10}
      - {series: 'marrow_missing_id_blocks{instance="healthy"}', values: 9000-100x10}
      - {series: 'marrow_ready{instance="healthy"}', values: 1x10}
    promql_expr_test:
      - expr: sum by (instance) (ALERTS{alertstate="firing", alertname="MarrowIDsMissing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{instance="refusing"}', value: 1}
          - {labels: '{instance="stalled"}', value: 1}

  - name: a new penalty alerts for an hour, and a restored node's replay does not
    interval: 1m
    input_series:
      - {series: 'marrow_validators{status="slashed", instance="early"}', values: 0x9 1x170}
      - {series: 'marrow_validators{status="slashed", instance="late"}', values: 2x99 3x80}
      - {series: 'marrow_validators{status="slashed", instance="restored"}', values: 2x95 0 1 2x82}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="MarrowPenalty", instance="early"}', value: 1}
      - expr: *firing
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="MarrowPenalty", instance="late"}', value: 1}
      - {expr: *firing, eval_time: 170m, exp_samples: []}

  - name: proposals and a coming protocol version alert
    interval: 1m
    input_series:
      - {series: 'marrow_owner_key_proposals{instance="affected"}', values: 1x2}
      - {series: 'marrow_owner_key_proposals{instance="healthy"}', values: 0x2}
      - {series: 'marrow_own_member_proposals{instance="affected"}', values: 1x2}
      - {series: 'marrow_own_member_proposals{instance="healthy"}', values: 0x2}
      - {series: 'marrow_newer_release_stake_ratio{instance="affected"}', values: 0.4x2}
      - {series: 'marrow_newer_release_stake_ratio{instance="healthy"}', values: 0.3x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MarrowOwnerKeyReplacement", instance="affected"}', value: 1}
          - {labels: '{alertname="MarrowProposalAffectsMember", instance="affected"}', value: 1}
          - {labels: '{alertname="MarrowReleaseOutdated", instance="affected"}', value: 1}

  - name: a certificate alerts two weeks before it expires
    interval: 1m
    input_series:
      - {series: 'marrow_api_certificate_remaining_seconds{instance="13-days"}', values: 1123200x3}
      - {series: 'marrow_api_certificate_remaining_seconds{instance="15-days"}', values: 1296000x3}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="MarrowCertificateExpiring", instance="13-days"}', value: 1}
