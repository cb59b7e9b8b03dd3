rule_files:
  - ../../prometheus/alerts.yml
evaluation_interval: 5s
tests:
  - name: a takeover alerts nobody, and a lasting lack of a leader does until it ends
    interval: 5s
    input_series:
      - series: 'pluck_cause{kind="no_leader", severity="critical"}'
        values: "0 1 1 1 0 0 1 1 1 1 1 0"
    alert_rule_test:
      - {eval_time: 15s, alertname: PluckCritical}
      - {eval_time: 45s, alertname: PluckCritical}
      - eval_time: 50s
        alertname: PluckCritical
        exp_alerts:
          - exp_labels: {kind: no_leader, severity: critical}
            exp_annotations:
              summary: "Pluck is losing triggers or samples, or is about to: no_leader"
              action: "Run `pluck status`, and see no_leader in the shift guide."
      - {eval_time: 55s, alertname: PluckCritical}

  - name: a warning waits a minute, and is never critical
    interval: 5s
    input_series:
      - series: 'pluck_cause{kind="single_copies", severity="warning"}'
        values: "1+0x20"
      - series: 'pluck_cause{kind="node_silent", severity="warning"}'
        values: "0+0x20"
    alert_rule_test:
      - {eval_time: 55s, alertname: PluckWarning}
      - {eval_time: 90s, alertname: PluckCritical}
      - eval_time: 60s
        alertname: PluckWarning
        exp_alerts:
          - exp_labels: {kind: single_copies, severity: warning}
            exp_annotations:
              summary: "Pluck needs attention: single_copies"
              action: "Run `pluck status`, and see single_copies in the shift guide."

  - name: a monitor that stops answering
    interval: 5s
    input_series:
      - series: 'up{job="pluck"}'
        values: "1+0x9 0+0x10"
    alert_rule_test:
      - {eval_time: 75s, alertname: PluckMonitorDown}
      - eval_time: 80s
        alertname: PluckMonitorDown
        exp_alerts: &monitor_down
          - exp_labels: {job: pluck, severity: critical}
            exp_annotations:
              summary: "Pluck's monitor cannot be scraped, so no other alert can fire"
              action: "Run `pluck status`. If monitor-0 answers, check the token and the address."

  - name: a monitor that is not scraped at all
    interval: 5s
    input_series:
      - series: 'up{job="other"}'
        values: "1+0x10"
    alert_rule_test:
      - {eval_time: 30s, alertname: PluckMonitorDown, exp_alerts: *monitor_down}
