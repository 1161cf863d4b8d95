# promtool test rules deploy/alerts_test.yml
# All is well for half an hour, and then everything goes wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'forkguard_client_alarm{job="forkguard-client",instance="c"}', values: 0x29 1x90}
      - {series: 'forkguard_client_bad_answers_total{job="forkguard-client",instance="c"}', values: 0x29 0+1x90}
      - {series: 'forkguard_client_pending_updates{job="forkguard-client",instance="c"}', values: 2x120}
      - {series: 'forkguard_client_epochs{job="forkguard-client",instance="c"}', values: 0+9x29 261x90}
      - {series: 'forkguard_node_leader{job="forkguard-node",instance="a"}', values: 1x29 0x90}
      - {series: 'forkguard_node_voter{job="forkguard-node",instance="a"}', values: 1x120}
      - {series: 'forkguard_node_voters{job="forkguard-node",instance="a"}', values: 1x120}
      - {series: 'forkguard_node_ready{job="forkguard-node",instance="a"}', values: 1x29 0x90}
      - {series: 'up{job="forkguard-node",instance="a"}', values: 1x29 0x90}
      - {series: 'forkguard_node_disk_bytes{job="forkguard-node",instance="a"}', values: 100x120}
      - {series: 'forkguard_node_disk_free_bytes{job="forkguard-node",instance="a"}', values: 50x29 10x90}
      - {series: 'forkguard_node_disk_full{job="forkguard-node",instance="a"}', values: 0x29 1x90}
      - {series: 'forkguard_node_block_disks_out{job="forkguard-node",instance="a"}', values: 0x29 1x90}
      - {series: 'forkguard_node_blocks_unsettled{job="forkguard-node",instance="a"}', values: 0x29 7x90}
      - {series: 'forkguard_node_blocks_damaged_total{job="forkguard-node",instance="a"}', values: 0x29 0+1x90}
      - {series: 'forkguard_node_collection_failing{job="forkguard-node",instance="a"}', values: 0x29 1x90}
      - {series: 'forkguard_node_blocks_short{job="forkguard-node",instance="a"}', values: 0x29 7x90}
      - {series: 'forkguard_node_blocks_lost{job="forkguard-node",instance="a"}', values: 0x29 2x90}
      - {series: 'forkguard_node_zone_loss_unsafe{job="forkguard-node",instance="a"}', values: 0x29 1x90}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples:
          - {labels: '{alertname="ForkguardTampering"}', value: 1}
          - {labels: '{alertname="ForkguardBadAnswers"}', value: 1}
          - {labels: '{alertname="ForkguardSavesStuck"}', value: 1}
          - {labels: '{alertname="ForkguardNoLeader"}', value: 1}
          - {labels: '{alertname="ForkguardVoterMissing"}', value: 1}
          - {labels: '{alertname="ForkguardNodeDown"}', value: 1}
          - {labels: '{alertname="ForkguardNodeBehind"}', value: 1}
          - {labels: '{alertname="ForkguardDiskFilling"}', value: 1}
          - {labels: '{alertname="ForkguardDiskFull"}', value: 1}
          - {labels: '{alertname="ForkguardDiskOut"}', value: 1}
          - {labels: '{alertname="ForkguardBlocksShortOfCopies"}', value: 1}
          - {labels: '{alertname="ForkguardDiskCorrupting"}', value: 1}
          - {labels: '{alertname="ForkguardNotCollecting"}', value: 1}
          - {labels: '{alertname="ForkguardBlocksAtRisk"}', value: 1}
          - {labels: '{alertname="ForkguardZoneAtRisk"}', value: 1}
          - {labels: '{alertname="ForkguardBlocksLost"}', value: 1}
  # The leader counts for an hour, and its successor never does.
  - interval: 1m
    input_series:
      - {series: 'forkguard_node_blocks_counted_timestamp_seconds{job="forkguard-node",instance="a"}', values: 1+60x60 0x400}
      - {series: 'forkguard_node_blocks_counted_timestamp_seconds{job="forkguard-node",instance="b"}', values: 0x460}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 59m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 450m
        exp_samples:
          - {labels: '{alertname="ForkguardNotCounting"}', value: 1}
  # One listener dies, and another loses the servers.
  - interval: 1m
    input_series:
      - {series: 'up{job="forkguard-listener",instance="a"}', values: 1x9 0x10}
      - {series: 'up{job="forkguard-listener",instance="b"}', values: 1x20}
      - {series: 'forkguard_client_connected{job="forkguard-listener",instance="b"}', values: 1x9 0x10}
      - {series: 'forkguard_client_connected{job="forkguard-client",instance="idle"}', values: 0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ForkguardListenerDown"}', value: 2}
  # One node makes a backup on the second day, and then goes away.
  - interval: 4m
    input_series:
      - {series: 'forkguard_node_backup_timestamp_seconds{job="forkguard-node",instance="a"}', values: 0x360 86400x10}
      - {series: 'forkguard_node_backup_timestamp_seconds{job="forkguard-node",instance="b"}', values: 0x1300}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 71h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80h
        exp_samples:
          - {labels: '{alertname="ForkguardBackupOld"}', value: 1}
