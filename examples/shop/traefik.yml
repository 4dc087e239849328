entryPoints:
  web: { address: ":8080" }
providers:
  file: { filename: routers.yml }
  http:
    endpoint: https://10.0.0.1:7401/v1/discovery/traefik?jobs=shop
    pollInterval: 1s
    headers: { Authorization: Bearer READER_TOKEN }
    tls: { ca: ca.pem }
