# Run with `promtool test rules alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: an isolated gateway raises no fleet-wide alert
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g1"}', values: 0x10 }
      - { series: 'nexbridge_stopped{job="nexbridge",instance="g0"}', values: 0x10 }
      - { series: 'nexbridge_stopped{job="nexbridge",instance="g1"}', values: 1x10 }
      - { series: 'nexbridge_shortfall_persistent{job="nexbridge",instance="g1"}', values: 1x10 }
      - { series: 'nexbridge_capacity_joules{job="nexbridge",instance="g1"}', values: 100x10 }
      - { series: 'nexbridge_unreachable_capacity_joules{job="nexbridge",instance="g1"}', values: 90x10 }
      - { series: 'nexbridge_pending_capacity_joules{job="nexbridge",instance="g1"}', values: 0x10 }
      - { series: 'nexbridge_stranded_sites{job="nexbridge",instance="g1"}', values: 9x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NexbridgeGatewayDown",instance="g1"}', value: 1 }

  - name: pending sites raise no alert
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_capacity_joules{job="nexbridge",instance="g0"}', values: 220x10 }
      - { series: 'nexbridge_unreachable_capacity_joules{job="nexbridge",instance="g0"}', values: 190x10 }
      - { series: 'nexbridge_pending_capacity_joules{job="nexbridge",instance="g0"}', values: 190x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a fleet without running gateways holds no command
    interval: 1m
    input_series:
      - { series: 'up{job="nexbridge",instance="g0"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NexbridgeCommandNotHeld"}', value: 1 }
          - { labels: '{alertname="NexbridgeGatewayDown"}', value: 1 }

  - name: the gateway that holds the command raises the fleet-wide alerts
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_shortfall_persistent{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_capacity_joules{job="nexbridge",instance="g0"}', values: 100x10 }
      - { series: 'nexbridge_unreachable_capacity_joules{job="nexbridge",instance="g0"}', values: 6x10 }
      - { series: 'nexbridge_pending_capacity_joules{job="nexbridge",instance="g0"}', values: 0x10 }
      - { series: 'nexbridge_stranded_sites{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_links{job="nexbridge",instance="g0"}', values: 62x10 }
      - { series: 'nexbridge_dead_links{job="nexbridge",instance="g0"}', values: 9x10 }
      - { series: 'nexbridge_cut_points{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_settlement_lag_intervals{job="nexbridge",instance="g0"}', values: 3x10 }
      - { series: 'nexbridge_setpoint_requests_total{job="nexbridge",outcome="forbidden"}', values: 0+1x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NexbridgeShortfall"}', value: 1 }
          - { labels: '{alertname="NexbridgeCapacityUnreachable"}', value: 1 }
          - { labels: '{alertname="NexbridgeLinksDead"}', value: 1 }
          - { labels: '{alertname="NexbridgeSitesStranded"}', value: 1 }
          - { labels: '{alertname="NexbridgeSinglePointOfFailure"}', value: 1 }
          - { labels: '{alertname="NexbridgeSettlementDelayed"}', value: 1 }
          - { labels: '{alertname="NexbridgeSetpointsForbidden"}', value: 1 }

  - name: a stop, uncontrolled power, an old certificate and a station without gateways raise alerts
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_stopped{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_capacity_joules{job="nexbridge",instance="g0"}', values: 12x10 }
      - { series: 'nexbridge_out_of_service_capacity_joules{job="nexbridge",instance="g0"}', values: 9x10 }
      - { series: 'nexbridge_uncontrolled_power_watts{job="nexbridge",instance="g0"}', values: 1000x10 }
      - { series: 'nexbridge_tls_certificate_expiry_timestamp_seconds{job="nexbridge",instance="g0"}', values: 86400x10 }
      - { series: 'nexbridge_iec104_gateway_reachable{job="nexbridge-iec104"}', values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NexbridgeStopped"}', value: 1 }
          - { labels: '{alertname="NexbridgeCapacityOutOfService"}', value: 1 }
          - { labels: '{alertname="NexbridgeUncontrolledPower"}', value: 1 }
          - { labels: '{alertname="NexbridgeCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="NexbridgeStationCommandsFailing"}', value: 1 }

  - name: a station that is dead, or whose newest command was refused, raises an alert
    interval: 1m
    input_series:
      - { series: 'up{job="nexbridge-iec104",instance="dead"}', values: 0x10 }
      - { series: 'up{job="nexbridge-iec104",instance="healthy"}', values: 1x10 }
      - { series: 'nexbridge_iec104_newest_command_refused{job="nexbridge-iec104",instance="refusing"}', values: 1x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="NexbridgeStationCommandsFailing",alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{instance="dead"}', value: 1 }
          - { labels: '{instance="refusing"}', value: 1 }

  - name: an audit alarm, a stalled log and failing storage raise alerts
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_stopped{job="nexbridge",instance="g0"}', values: 0x10 }
      - { series: 'nexbridge_shortfall_persistent{job="nexbridge",instance="g0"}', values: 0x10 }
      - { series: 'nexbridge_critical_alarms{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_settlement_stalled{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_storage_failing{job="nexbridge",instance="g1"}', values: 1x10 }
      - { series: 'nexbridge_history_lag_seconds{job="nexbridge",instance="g2"}', values: 0+60x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="NexbridgeCriticalAlarm"}', value: 1 }
          - { labels: '{alertname="NexbridgeSettlementStalled",instance="g0"}', value: 1 }
          - { labels: '{alertname="NexbridgeStorageFailing",instance="g1"}', value: 1 }
          - { labels: '{alertname="NexbridgeStorageFailing",instance="g2"}', value: 1 }

  - name: a stop raises one alert, and uncontrolled power stays raised while it is unknown
    interval: 1m
    input_series:
      - { series: 'nexbridge_holds_command{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_stopped{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_shortfall_persistent{job="nexbridge",instance="g0"}', values: 0x10 }
      - { series: 'nexbridge_critical_alarms{job="nexbridge",instance="g0"}', values: 1x10 }
      - { series: 'nexbridge_uncontrolled_power_watts{job="nexbridge",instance="g0"}', values: 1000 stale 1000 stale }
      - { series: 'nexbridge_uncontrolled_power_unknown{job="nexbridge",instance="g0"}', values: 0 1 0 1 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="NexbridgeStopped"}', value: 1 }
          - { labels: '{alertname="NexbridgeUncontrolledPower"}', value: 1 }
    alert_rule_test:
      - alertname: NexbridgeUncontrolledPower
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: nexbridge, severity: warning }
            exp_annotations: { summary: Up to 1kW may flow outside the fleet's control. }
      - alertname: NexbridgeUncontrolledPower
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: nexbridge, severity: warning }
            exp_annotations: { summary: An unknown power may flow outside the fleet's control. }
