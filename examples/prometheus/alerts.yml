# Alert rules for Prometheus. The names of the scrape jobs must begin with "thistle".
groups:
  - name: thistle-audit
    rules:
      - alert: ThistleMoneyInvented
        expr: thistle_audit_faults > 0
        labels: {severity: critical}
        annotations: {summary: "A group has saved a spend that the rules forbid. The log of the audit names it."}
      - alert: ThistleAuditIncomplete
        expr: thistle_audit_unverified_cells > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The audit cannot read some cells. Run thistle health."}
      - alert: ThistleAuditBehind
        expr: thistle_audit_age_seconds > 120
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The audit has fallen behind, so invented money would go unnoticed."}
  - name: thistle-nodes
    rules:
      - alert: ThistleUnscraped
        expr: up{job=~"thistle.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus gets no metrics from this node, machine, audit or wallet."}
      - alert: ThistleNodeDown
        expr: thistle_up == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer."}
      - alert: ThistleNotServing
        expr: thistle_member + thistle_standing_aside == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node neither serves nor stands aside. Run thistle node status."}
      - alert: ThistleUnreachable
        expr: thistle_reachable == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Strangers cannot reach the port. Open it, and the node returns."}
      - alert: ThistleSilence
        expr: thistle_silent_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node hears nobody."}
      - alert: ThistleBanned
        expr: thistle_banned_seconds > 0
        labels: {severity: critical}
        annotations: {summary: "The node acknowledged two spends of one key. Its disk went back, or its key was stolen."}
      - alert: ThistleCopyRunning
        expr: thistle_copy_running == 1
        labels: {severity: critical}
        annotations: {summary: "Another process has the key of this node. Delete that copy."}
      - alert: ThistleOutdated
        expr: thistle_level_outdated + thistle_other_version_members > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "This node or its neighbours must upgrade."}
      - alert: ThistleCellsStalled
        expr: thistle_cells_stalled > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A group of this node lacks members, whom thistle node status names."}
      - alert: ThistleNetworkStalled
        expr: max by (job) (thistle_cells_stalled_anywhere) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Cells are stalled somewhere in the network. Run thistle health."}
      - alert: ThistleCellsUnsealed
        expr: thistle_cells_unsealed > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node cannot catch up."}
      - alert: ThistleCellsCrowded
        expr: thistle_cells_crowded > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The loss of one machine would stall a group."}
      - alert: ThistleDiskFilling
        expr: thistle_disk_free_bytes < 2 * 1024 ^ 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Under 2 GiB are free. The node stops when it cannot write."}
      - alert: ThistleStoreDamaged
        expr: thistle_damaged_stores > 0
        labels: {severity: warning}
        annotations: {summary: "A damaged store was set aside. The disk may be failing."}
      - alert: ThistleRepairGrowing
        expr: delta(thistle_repair_backlog[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The node copies more slowly than its neighbours write."}
      - alert: ThistleShedding
        expr: rate(thistle_shed_datagrams_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The node or its link is overloaded."}
  - name: thistle-wallets
    rules:
      - alert: ThistleWalletNotWell
        expr: thistle_wallet_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The wallet cannot reach its log, or a payment does not finish. Its /health says which."}
