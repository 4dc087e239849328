#!/bin/bash
# nginx serving a file, with no tracing.
head -c 4000 "${0%/*}/../inputs/rows.csv" >page
cat >nginx.conf <<END
daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
http {
  access_log off; keepalive_requests 1000000;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server { listen $TAILBOUND_HOST_ADDRESS:$PORT; root .; location / { try_files /page =404; } }
}
END
exec nginx -e stderr -p "$PWD" -c "$PWD/nginx.conf"
