# Scrapes the three gateways of a fleet on this host. For gateways beyond loopback, add
# `scheme: https` and `authorization: { credentials_file: FILE }` to the job.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: nexbridge
    static_configs:
      - targets: ["127.0.0.1:8470", "127.0.0.1:8471", "127.0.0.1:8472"]
  # A station that runs with `--metrics 127.0.0.1:8480`. Delete this job if there is none.
  - job_name: nexbridge-iec104
    static_configs:
      - targets: ["127.0.0.1:8480"]
