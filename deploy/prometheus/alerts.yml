# One job is one fleet. An isolated gateway sees only its island, so the fleet-wide alerts use the
# gateways that hold the command.
groups:
  - name: nexbridge
    rules:
      - alert: NexbridgeCommandNotHeld
        expr: max by (job) (nexbridge_holds_command or 0 * up{job="nexbridge"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No gateway holds the command, so the fleet delivers nothing.

      - alert: NexbridgeShortfall
        expr: max by (job) (nexbridge_shortfall_persistent and nexbridge_holds_command == 1) == 1
        labels: { severity: critical }
        annotations:
          summary: Delivered power has missed the command for more than 10 s.

      - alert: NexbridgeGatewayDown
        expr: up{job="nexbridge"} == 0 or nexbridge_holds_command == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.instance }} is down or cut off.

      - alert: NexbridgeCapacityUnreachable
        expr: >-
          max by (job) ((nexbridge_unreachable_capacity_joules - nexbridge_pending_capacity_joules)
          / (nexbridge_capacity_joules - nexbridge_pending_capacity_joules)
          and nexbridge_holds_command == 1) > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is unreachable."

      - alert: NexbridgeLinksDead
        expr: max by (job) (nexbridge_dead_links / nexbridge_links and nexbridge_holds_command == 1) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the links between reachable nodes are dead. Run `nexbridge mesh status`."

      - alert: NexbridgeSitesStranded
        expr: max by (job) (nexbridge_stranded_sites and nexbridge_holds_command == 1) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} running sites have no path through the mesh. Run `nexbridge fleet relink --repair`."

      - alert: NexbridgeSinglePointOfFailure
        expr: max by (job) (nexbridge_cut_points and nexbridge_holds_command == 1) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} sites are the only path to others. Run `nexbridge mesh status`."

      - alert: NexbridgeCapacityOutOfService
        expr: >-
          max by (job) (nexbridge_out_of_service_capacity_joules / nexbridge_capacity_joules
          and nexbridge_holds_command == 1) > 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is drained or has no working battery."

      - alert: NexbridgeSettlementDelayed
        expr: min by (job) (nexbridge_settlement_lag_intervals and nexbridge_holds_command == 1) >= 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Some sites are {{ $value }} settlement intervals behind.

      - alert: NexbridgeSetpointsForbidden
        expr: increase(nexbridge_setpoint_requests_total{outcome="forbidden"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.instance }} has received setpoints without a valid signature.

      - alert: NexbridgeStopped
        expr: >-
          (max by (job) (nexbridge_stopped and nexbridge_holds_command == 1)
          or max by (job) (nexbridge_stopped)) == 1
        labels: { severity: critical }
        annotations:
          summary: The fleet is stopped, and refuses setpoints until the release.

      - alert: NexbridgeUncontrolledPower
        expr: >-
          max by (job) (
          (nexbridge_uncontrolled_power_watts or (nexbridge_uncontrolled_power_unknown == 1) * Inf)
          and nexbridge_holds_command == 1) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: >-
            {{ if lt $value 1e18 }}Up to {{ $value | humanize }}W{{ else }}An unknown power{{ end }}
            may flow outside the fleet's control.

      # Covers every critical alarm without an alert of its own, such as those of the audit.
      - alert: NexbridgeCriticalAlarm
        expr: >-
          max by (job) (nexbridge_critical_alarms - nexbridge_stopped - nexbridge_shortfall_persistent
          and nexbridge_holds_command == 1) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The fleet has a critical alarm. `nexbridge status` names it.

      - alert: NexbridgeSettlementStalled
        expr: nexbridge_settlement_stalled == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The settlement log is stalled at gateway {{ $labels.instance }}.

      - alert: NexbridgeStorageFailing
        expr: nexbridge_storage_failing == 1 or nexbridge_history_lag_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Gateway {{ $labels.instance }} cannot store its history or the newest stop or release.

      - alert: NexbridgeCertificateExpiring
        expr: nexbridge_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The TLS certificate of {{ $labels.instance }} expires within 14 days.

      - alert: NexbridgeStationCommandsFailing
        expr: >-
          max by (job, instance) (
          up{job="nexbridge-iec104"} == 0
          or nexbridge_iec104_gateway_reachable == 0
          or increase(nexbridge_iec104_commands_total{outcome="unknown"}[5m]) > 0
          or nexbridge_iec104_newest_command_refused == 1)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: The IEC 104 station {{ $labels.instance }} cannot deliver the grid operator's commands.
