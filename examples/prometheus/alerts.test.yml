# For `promtool test rules`. Each alert must fire for the ill target, and not for the well one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'thistle_audit_faults{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_audit_faults{job="thistle-ill"}', values: 1+0x20}
    alert_rule_test:
      - alertname: ThistleMoneyInvented
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "A group has saved a spend that the rules forbid. The log of the audit names it."}
  - interval: 1m
    input_series:
      - {series: 'thistle_audit_unverified_cells{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_audit_unverified_cells{job="thistle-ill"}', values: 3+0x20}
    alert_rule_test:
      - {alertname: ThistleAuditIncomplete, eval_time: 299s}
      - alertname: ThistleAuditIncomplete
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The audit cannot read some cells. Run thistle health."}
  - interval: 1m
    input_series:
      - {series: 'thistle_audit_age_seconds{job="thistle-well"}', values: 20+0x20}
      - {series: 'thistle_audit_age_seconds{job="thistle-ill"}', values: 121+0x20}
    alert_rule_test:
      - {alertname: ThistleAuditBehind, eval_time: 59s}
      - alertname: ThistleAuditBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "The audit has fallen behind, so invented money would go unnoticed."}
  - interval: 1m
    input_series:
      - {series: 'up{job="thistle-well"}', values: 1+0x20}
      - {series: 'up{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleUnscraped, eval_time: 59s}
      - alertname: ThistleUnscraped
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "Prometheus gets no metrics from this node, machine, audit or wallet."}
  - interval: 1m
    input_series:
      - {series: 'thistle_up{job="thistle-well"}', values: 1+0x20}
      - {series: 'thistle_up{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleNodeDown, eval_time: 59s}
      - alertname: ThistleNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "The node does not answer."}
  - interval: 1m
    input_series:
      - {series: 'thistle_member{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_member{job="thistle-ill"}', values: 0+0x20}
      - {series: 'thistle_standing_aside{job="thistle-well"}', values: 1+0x20}
      - {series: 'thistle_standing_aside{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleNotServing, eval_time: 599s}
      - alertname: ThistleNotServing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The node neither serves nor stands aside. Run thistle node status."}
  - interval: 1m
    input_series:
      - {series: 'thistle_reachable{job="thistle-well"}', values: 1+0x20}
      - {series: 'thistle_reachable{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleUnreachable, eval_time: 59s}
      - alertname: ThistleUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "Strangers cannot reach the port. Open it, and the node returns."}
  - interval: 1m
    input_series:
      - {series: 'thistle_silent_seconds{job="thistle-well"}', values: 3+0x20}
      - {series: 'thistle_silent_seconds{job="thistle-ill"}', values: 11+0x20}
    alert_rule_test:
      - {alertname: ThistleSilence, eval_time: 59s}
      - alertname: ThistleSilence
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "The node hears nobody."}
  - interval: 1m
    input_series:
      - {series: 'thistle_banned_seconds{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_banned_seconds{job="thistle-ill"}', values: 600+0x20}
    alert_rule_test:
      - alertname: ThistleBanned
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "The node acknowledged two spends of one key. Its disk went back, or its key was stolen."}
  - interval: 1m
    input_series:
      - {series: 'thistle_copy_running{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_copy_running{job="thistle-ill"}', values: 1+0x20}
    alert_rule_test:
      - alertname: ThistleCopyRunning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "Another process has the key of this node. Delete that copy."}
  - interval: 1m
    input_series:
      - {series: 'thistle_level_outdated{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_level_outdated{job="thistle-ill"}', values: 1+0x20}
      - {series: 'thistle_other_version_members{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_other_version_members{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleOutdated, eval_time: 59s}
      - alertname: ThistleOutdated
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "This node or its neighbours must upgrade."}
  - interval: 1m
    input_series:
      - {series: 'thistle_cells_stalled{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_cells_stalled{job="thistle-ill"}', values: 2+0x20}
    alert_rule_test:
      - {alertname: ThistleCellsStalled, eval_time: 59s}
      - alertname: ThistleCellsStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "A group of this node lacks members, whom thistle node status names."}
  - interval: 1m
    input_series:
      - {series: 'thistle_cells_stalled_anywhere{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_cells_stalled_anywhere{job="thistle-ill"}', values: 54+0x20}
    alert_rule_test:
      - {alertname: ThistleNetworkStalled, eval_time: 59s}
      - alertname: ThistleNetworkStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "Cells are stalled somewhere in the network. Run thistle health."}
  - interval: 1m
    input_series:
      - {series: 'thistle_cells_unsealed{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_cells_unsealed{job="thistle-ill"}', values: 1+0x20}
    alert_rule_test:
      - {alertname: ThistleCellsUnsealed, eval_time: 599s}
      - alertname: ThistleCellsUnsealed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The node cannot catch up."}
  - interval: 1m
    input_series:
      - {series: 'thistle_cells_crowded{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_cells_crowded{job="thistle-ill"}', values: 1+0x20}
    alert_rule_test:
      - {alertname: ThistleCellsCrowded, eval_time: 899s}
      - alertname: ThistleCellsCrowded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The loss of one machine would stall a group."}
  - interval: 1m
    input_series:
      - {series: 'thistle_disk_free_bytes{job="thistle-well"}', values: 3000000000+0x20}
      - {series: 'thistle_disk_free_bytes{job="thistle-ill"}', values: 2000000000+0x20}
    alert_rule_test:
      - {alertname: ThistleDiskFilling, eval_time: 299s}
      - alertname: ThistleDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "Under 2 GiB are free. The node stops when it cannot write."}
  - interval: 1m
    input_series:
      - {series: 'thistle_damaged_stores{job="thistle-well"}', values: 0+0x20}
      - {series: 'thistle_damaged_stores{job="thistle-ill"}', values: 1+0x20}
    alert_rule_test:
      - alertname: ThistleStoreDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "A damaged store was set aside. The disk may be failing."}
  - interval: 1m
    input_series:
      - {series: 'thistle_repair_backlog{job="thistle-well"}', values: 4+0x20}
      - {series: 'thistle_repair_backlog{job="thistle-ill"}', values: 4+1x20}
    alert_rule_test:
      - {alertname: ThistleRepairGrowing, eval_time: 899s}
      - alertname: ThistleRepairGrowing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The node copies more slowly than its neighbours write."}
  - interval: 1m
    input_series:
      - {series: 'thistle_shed_datagrams_total{job="thistle-well"}', values: 9+0x20}
      - {series: 'thistle_shed_datagrams_total{job="thistle-ill"}', values: 9+60x20}
    alert_rule_test:
      - {alertname: ThistleShedding, eval_time: 599s}
      - alertname: ThistleShedding
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: warning}
            exp_annotations: {summary: "The node or its link is overloaded."}
  - interval: 1m
    input_series:
      - {series: 'thistle_wallet_healthy{job="thistle-well"}', values: 1+0x20}
      - {series: 'thistle_wallet_healthy{job="thistle-ill"}', values: 0+0x20}
    alert_rule_test:
      - {alertname: ThistleWalletNotWell, eval_time: 59s}
      - alertname: ThistleWalletNotWell
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: thistle-ill, severity: critical}
            exp_annotations: {summary: "The wallet cannot reach its log, or a payment does not finish. Its /health says which."}
