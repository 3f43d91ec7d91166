# The least that a Prometheus needs. List every server.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: shoal
    static_configs:
      - targets: [graph1:7400, graph2:7400, graph3:7400]
    # The files come from `shoal keys`. For a cluster without keys, leave these three lines out.
    scheme: https
    tls_config: { ca_file: keys/ca.pem, server_name: shoal }
    authorization: { credentials_file: keys/read.token }
