# Prometheus alert rules. docs/alerts.md says what to do about each.
groups:
  # These fire at once. They end late, so that an account on the edge raises only one.
  - name: headroom-limits
    interval: 1s
    rules:
      - alert: AccountInDeficit
        expr: headroom_account_shortfall{state="deficit"}
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.account }} is in deficit by {{ printf "%.2f" $value }}'
      - alert: AccountOutOfRoom
        expr: headroom_account_shortfall{state="stopped"}
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.account }} is stopped, and lacks {{ printf "%.2f" $value }} at present prices'
      - alert: AccountAtAlarmLevel
        expr: headroom_account_room{state="alarm"}
        keep_firing_for: 30s
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.account }} is at its alarm level, with {{ printf "%.2f" $value }} left'
      - alert: AccountAtWarningLevel
        expr: headroom_account_room{state="warning"}
        keep_firing_for: 30s
        labels: {severity: info}
        annotations:
          summary: '{{ $labels.account }} is at its warning level, with {{ printf "%.2f" $value }} left'
      - alert: MoreAccounts
        expr: headroom_accounts_unnamed > 0
        keep_firing_for: 30s
        labels: {severity: ticket}
        annotations:
          summary: '{{ printf "%.0f" $value }} more accounts are flagged {{ $labels.state }}'
      - alert: CreditLimitPassed
        expr: -headroom_credit_room{state="over"}
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.level }} {{ $labels.name }} is over its {{ $labels.kind }} limit by {{ printf "%.2f" $value }}'
      - alert: CreditAtAlarmLevel
        expr: headroom_credit_room{state="alarm"}
        keep_firing_for: 30s
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.level }} {{ $labels.name }} is at its alarm level of {{ $labels.kind }}, with {{ printf "%.2f" $value }} left'
      - alert: CreditAtWarningLevel
        expr: headroom_credit_room{state="warning"}
        keep_firing_for: 30s
        labels: {severity: info}
        annotations:
          summary: '{{ $labels.level }} {{ $labels.name }} is at its warning level of {{ $labels.kind }}, with {{ printf "%.2f" $value }} left'
      - alert: MoreCreditLimits
        expr: headroom_credit_unnamed > 0
        keep_firing_for: 30s
        labels: {severity: ticket}
        annotations:
          summary: '{{ printf "%.0f" $value }} more credit limits have reached a level'
  - name: headroom
    rules:
      - alert: ConsoleDown
        expr: up{job="headroom"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The console can't be scraped, so no other alert can fire"}
      - alert: FiguresOld
        expr: headroom_figures_age_seconds > 30
        labels: {severity: page}
        annotations: {summary: "The console's figures are old, so every alert is late"}
      - alert: ShardDown
        expr: headroom_shard_open == 0
        for: 10s
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} has no leader, or has not opened"}
      - alert: CreditUseUnknown
        expr: headroom_credit_known == 0
        for: 10s
        labels: {severity: page}
        annotations: {summary: "The use of the credit limits is not known, so they may refuse orders"}
      - alert: GatewayNotReady
        expr: headroom_gateway_ready == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.gateway }} is down or refusing orders"}
      - alert: AccountsStopped
        expr: headroom_accounts_stopped > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} accounts of desk {{ $labels.desk }} are stopped"}
      - alert: FillsHeld
        expr: headroom_accounts_with_held_fills > 0
        labels: {severity: page}
        annotations: {summary: "Fills of desk {{ $labels.desk }} are held"}
      - alert: OrdersRefused
        expr: >
          sum(rate(headroom_answers_total{verdict="refuse-unavailable"}[1m]))
          / sum(rate(headroom_answers_total[1m])) > 0.01
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Gateways can't decide more than 1% of orders"}
      - alert: NoRiskWorker
        expr: headroom_risk_workers == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} hears no risk worker"}
      - alert: RunsFailing
        expr: headroom_runs_failing > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The model fails for {{ $value }} accounts of shard {{ $labels.shard }}"}
      - alert: CertificateExpiring
        expr: headroom_certificate_end_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }}'s certificate has under 30 days left"}
      - alert: CommandNotEverywhere
        expr: headroom_shard_commands_lacking > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} lacks an operator's command"}
      - alert: FeedsDisagree
        expr: headroom_feed_disputes > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} disagrees with the feed that leads"}
      - alert: FeedNotReady
        expr: headroom_feed_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} lacks its source or the relays"}
      - alert: LedgerLinkSlow
        expr: headroom_ledger_link_slow == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} has handed over, as its link is slow"}
      - alert: NodeDown
        expr: headroom_node_up == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} does not answer"}
      - alert: VenueUnreachable
        expr: headroom_node_ready{node=~"(exchange|standby):.*"} == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} can pass no order to its venue"}
      - alert: NodeNotReady
        expr: headroom_node_ready{node=~"(keeper|archiver):.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} answers, but does not do its part"}
      - alert: BudgetHeld
        expr: headroom_budget_held{state=~"expired|sealing|closing_logins"} > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.gateway }}'s budget is held: {{ $labels.state }}"}
      - alert: ChecksSlow
        expr: >
          histogram_quantile(0.99,
          sum by (gateway, le) (rate(headroom_check_seconds_bucket[1m]))) > 0.00005
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of gateway {{ $labels.gateway }}'s checks are late"}
      - alert: SavesSlow
        expr: >
          histogram_quantile(0.99,
          sum by (gateway, le) (rate(headroom_save_seconds_bucket[1m]))) > 0.25
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.gateway }}'s approvals take long to be saved"}
      - alert: LongStorm
        expr: sum(headroom_accounts_shocked) / sum(headroom_accounts) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over a tenth of the accounts still await a run after a price move"}
      - alert: RecordsLost
        expr: headroom_keeper_awaits_consent == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} refuses to count, as records may be lost: see headroom status"}
      - alert: DiskLow
        expr: headroom_disk_free_bytes / headroom_disk_size_bytes < 0.1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} has under a tenth of its disk free"}
      - alert: DiskFilling
        expr: predict_linear(headroom_disk_free_bytes[15m], 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "At this rate {{ $labels.node }}'s disk is full within an hour"}
