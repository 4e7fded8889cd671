# For promtool: each alert is quiet at first, and fires once its fault has lasted.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="headroom"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: ConsoleDown, eval_time: 1m}
      - alertname: ConsoleDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, job: headroom}
            exp_annotations: {summary: "The console can't be scraped, so no other alert can fire"}
  - interval: 1m
    input_series:
      - {series: 'headroom_shard_open{shard="1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: ShardDown, eval_time: 1m}
      - alertname: ShardDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, shard: 1}
            exp_annotations: {summary: "Shard 1 has no leader, or has not opened"}
  - interval: 1m
    input_series:
      - {series: 'headroom_gateway_ready{gateway="1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: GatewayNotReady, eval_time: 1m}
      - alertname: GatewayNotReady
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, gateway: 1}
            exp_annotations: {summary: "Gateway 1 is down or refusing orders"}
  - interval: 1m
    input_series:
      - {series: 'headroom_accounts_stopped{desk="a"}', values: 0 0 2x9}
    alert_rule_test:
      - {alertname: AccountsStopped, eval_time: 1m}
      - alertname: AccountsStopped
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, desk: a}
            exp_annotations: {summary: "2 accounts of desk a are stopped"}
  - interval: 1m
    input_series:
      - {series: 'headroom_accounts_with_held_fills{desk="a"}', values: 0 0 2x9}
    alert_rule_test:
      - {alertname: FillsHeld, eval_time: 1m}
      - alertname: FillsHeld
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, desk: a}
            exp_annotations: {summary: "Fills of desk a are held"}
  - interval: 30s
    input_series:
      - {series: 'headroom_answers_total{verdict="approve"}', values: 0+1000x20}
      - {series: 'headroom_answers_total{verdict="refuse-unavailable"}', values: 0+5x7 55+20x12}
    alert_rule_test:
      - {alertname: OrdersRefused, eval_time: 3m}
      - alertname: OrdersRefused
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Gateways can't decide more than 1% of orders"}
  - interval: 1m
    input_series:
      - {series: 'headroom_risk_workers{shard="1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: NoRiskWorker, eval_time: 1m}
      - alertname: NoRiskWorker
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, shard: 1}
            exp_annotations: {summary: "Shard 1 hears no risk worker"}
  - interval: 1m
    input_series:
      - {series: 'headroom_shard_commands_lacking{shard="1"}', values: 0 0 2x9}
    alert_rule_test:
      - {alertname: CommandNotEverywhere, eval_time: 1m}
      - alertname: CommandNotEverywhere
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, shard: 1}
            exp_annotations: {summary: "Shard 1 lacks an operator's command"}
  - interval: 1m
    input_series:
      - {series: 'headroom_node_up{node="keeper:1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: NodeDown, eval_time: 1m}
      - alertname: NodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "keeper:1"}
            exp_annotations: {summary: "keeper:1 does not answer"}
  - interval: 1m
    input_series:
      - {series: 'headroom_budget_held{gateway="0",state="leased"}', values: 5x9}
      - {series: 'headroom_budget_held{gateway="1",state="sealing"}', values: 0 0 2x9}
    alert_rule_test:
      - {alertname: BudgetHeld, eval_time: 1m}
      - alertname: BudgetHeld
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, gateway: 1, state: sealing}
            exp_annotations: {summary: "Gateway 1's budget is held: sealing"}
  - interval: 30s
    input_series:
      - {series: 'headroom_check_seconds_bucket{gateway="1",le="1.024e-06"}', values: 0+100x7 700x12}
      - {series: 'headroom_check_seconds_bucket{gateway="1",le="0.000131072"}', values: 0+100x20}
      - {series: 'headroom_check_seconds_bucket{gateway="1",le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - {alertname: ChecksSlow, eval_time: 3m}
      - alertname: ChecksSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, gateway: 1}
            exp_annotations: {summary: "Over 1% of gateway 1's checks are late"}
  - interval: 30s
    input_series:
      - {series: 'headroom_save_seconds_bucket{gateway="1",le="0.004194304"}', values: 0+100x7 700x12}
      - {series: 'headroom_save_seconds_bucket{gateway="1",le="0.536870912"}', values: 0+100x20}
      - {series: 'headroom_save_seconds_bucket{gateway="1",le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - {alertname: SavesSlow, eval_time: 3m}
      - alertname: SavesSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: ticket, gateway: 1}
            exp_annotations: {summary: "Gateway 1's approvals take long to be saved"}
  - interval: 1m
    input_series:
      - {series: 'headroom_accounts{desk="a"}', values: 100x20}
      - {series: 'headroom_accounts_shocked{desk="a"}', values: 11x20}
    alert_rule_test:
      - {alertname: LongStorm, eval_time: 9m}
      - alertname: LongStorm
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Over a tenth of the accounts still await a run after a price move"}
  - interval: 1m
    input_series:
      - {series: 'headroom_runs_failing{shard="1"}', values: 0 0 2x5}
      - {series: 'headroom_certificate_end_seconds{node="gateway:0"}', values: 2592120x7}
    alert_rule_test:
      - {alertname: RunsFailing, eval_time: 1m}
      - alertname: RunsFailing
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, shard: 1}
            exp_annotations: {summary: "The model fails for 2 accounts of shard 1"}
      - {alertname: CertificateExpiring, eval_time: 1m}
      - alertname: CertificateExpiring
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "gateway:0"}
            exp_annotations: {summary: "gateway:0's certificate has under 30 days left"}
  - interval: 1m
    input_series:
      - {series: 'headroom_feed_disputes{node="feed:1"}', values: 0 0 2x9}
    alert_rule_test:
      - {alertname: FeedsDisagree, eval_time: 1m}
      - alertname: FeedsDisagree
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, node: "feed:1"}
            exp_annotations: {summary: "feed:1 disagrees with the feed that leads"}
  - interval: 1m
    input_series:
      - {series: 'headroom_feed_ready{node="feed:1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: FeedNotReady, eval_time: 1m}
      - alertname: FeedNotReady
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "feed:1"}
            exp_annotations: {summary: "feed:1 lacks its source or the relays"}
  - interval: 1m
    input_series:
      - {series: 'headroom_node_ready{node="standby:0"}', values: 1 1 0x9}
      - {series: 'headroom_node_ready{node="keeper:1"}', values: 1 1 0x9}
    alert_rule_test:
      - {alertname: VenueUnreachable, eval_time: 1m}
      - alertname: VenueUnreachable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, node: "standby:0"}
            exp_annotations: {summary: "standby:0 can pass no order to its venue"}
      - {alertname: NodeNotReady, eval_time: 4m}
      - alertname: NodeNotReady
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "keeper:1"}
            exp_annotations: {summary: "keeper:1 answers, but does not do its part"}
  - interval: 1m
    input_series:
      - {series: 'headroom_ledger_link_slow{node="ledger:0"}', values: 0 0 1x9}
    alert_rule_test:
      - {alertname: LedgerLinkSlow, eval_time: 1m}
      - alertname: LedgerLinkSlow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, node: "ledger:0"}
            exp_annotations: {summary: "ledger:0 has handed over, as its link is slow"}
  - interval: 1m
    input_series:
      - {series: headroom_figures_age_seconds, values: 1 12 31}
    alert_rule_test:
      - {alertname: FiguresOld, eval_time: 1m}
      - alertname: FiguresOld
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The console's figures are old, so every alert is late"}
