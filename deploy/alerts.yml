# Prometheus alert rules. Scrape nodes as job "forkguard-node", listeners as "forkguard-listener"
# and other clients as "forkguard-client". docs/operating.md has a runbook for each alert.
groups:
  - name: forkguard-clients
    rules:
      - alert: ForkguardTampering
        expr: forkguard_client_alarm == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds proof that the servers lied"
      - alert: ForkguardBadAnswers
        expr: increase(forkguard_client_bad_answers_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} was sent a bad block or proof"
      - alert: ForkguardSavesStuck
        expr: forkguard_client_pending_updates > 0 and changes(forkguard_client_epochs[2m]) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has updates that get no answer"
      - alert: ForkguardListenerDown
        expr: up{job="forkguard-listener"} == 0 or forkguard_client_connected{job="forkguard-listener"} == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} finds no forks and countersigns no jobs"

  - name: forkguard-nodes
    rules:
      - alert: ForkguardNoLeader
        expr: max by (job) (forkguard_node_leader) == 0 or max by (job) (up{job="forkguard-node"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node leads, so nothing is read or saved
      - alert: ForkguardVoterMissing
        expr: sum by (job) (forkguard_node_voter * forkguard_node_ready) < max by (job) (forkguard_node_voters)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: A voter is missing and no other node has taken its place
      - alert: ForkguardNodeDown
        expr: up{job="forkguard-node"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down"
      - alert: ForkguardNodeBehind
        expr: forkguard_node_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready"
      - alert: ForkguardDiskFilling
        expr: forkguard_node_disk_free_bytes / forkguard_node_disk_bytes < 0.15 or forkguard_node_block_disks_free_bytes / forkguard_node_block_disks_bytes < 0.15
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk left"
      - alert: ForkguardDiskFull
        expr: forkguard_node_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses new data"
      - alert: ForkguardDiskOut
        expr: forkguard_node_block_disks_out > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} goes on without {{ $value }} of its disks"
      - alert: ForkguardBlocksShortOfCopies
        expr: forkguard_node_blocks_unsettled > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot bring some blocks to all their owners"
      - alert: ForkguardBlocksAtRisk
        expr: max by (job) (max_over_time(forkguard_node_blocks_short[10m])) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} blocks have too few copies"
      - alert: ForkguardZoneAtRisk
        expr: max by (job) (max_over_time(forkguard_node_zone_loss_unsafe[5m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The loss of one zone could lose data or stop the cluster"
      - alert: ForkguardBlocksLost
        expr: max by (job) (forkguard_node_blocks_lost) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No node that answers has {{ $value }} blocks, so some files cannot be read"
      - alert: ForkguardNotCounting
        expr: time() - max by (job) (forkguard_node_blocks_counted_timestamp_seconds) > 3 * 86400 or max by (job) (forkguard_node_blocks_counted_timestamp_seconds) == 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: The blocks are not being counted, so a loss would go unnoticed
      - alert: ForkguardDiskCorrupting
        expr: increase(forkguard_node_blocks_damaged_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damaged blocks on its disk"
      - alert: ForkguardNotCollecting
        expr: forkguard_node_collection_failing == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot free expired data"
      - alert: ForkguardBackupOld
        expr: time() - max by (job) (max_over_time(forkguard_node_backup_timestamp_seconds[2d])) > 2 * 86400
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: No whole backup has been made for two days
