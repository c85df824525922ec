# An example. List every node's HTTP port.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tallydb
    static_configs:
      - targets: [db1:7402, db2:7402, db3:7402, db4:7402, db5:7402]
    # On a secure cluster, with a token of the role `monitor`:
    # scheme: https
    # tls_config: {ca_file: ca.pem}
    # authorization: {credentials_file: token}
