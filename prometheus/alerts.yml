# Pluck decides what is an alarm, so that its page, `pluck status` and these alerts agree. The rules only wait
# out passing ones, and notice when the monitor itself is gone. The scrape job must be named "pluck".
groups:
  - name: pluck
    rules:
      - alert: PluckCritical
        expr: pluck_cause{severity="critical"} == 1
        for: 20s
        annotations:
          summary: "Pluck is losing triggers or samples, or is about to: {{ $labels.kind }}"
          action: "Run `pluck status`, and see {{ $labels.kind }} in the shift guide."
      - alert: PluckWarning
        expr: pluck_cause{severity="warning"} == 1
        for: 1m
        annotations:
          summary: "Pluck needs attention: {{ $labels.kind }}"
          action: "Run `pluck status`, and see {{ $labels.kind }} in the shift guide."
      - alert: PluckMonitorDown
        expr: up{job="pluck"} == 0 or absent(up{job="pluck"})
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Pluck's monitor cannot be scraped, so no other alert can fire"
          action: "Run `pluck status`. If monitor-0 answers, check the token and the address."
