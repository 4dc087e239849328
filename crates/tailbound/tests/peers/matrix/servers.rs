//! The real servers of the matrix, unchanged, as jobs.

use std::{fs, path::Path, process::Command, sync::Arc};

use tempfile::TempDir;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::ring};

use super::client::Protocol;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    Gunicorn,
    Node,
    Jvm,
    Go,
    Grpc,
    Nginx,
    Redis,
    Memcached,
    Postgres,
}

#[derive(Clone, Copy, Debug)]
pub struct Server {
    pub program: Program,
    pub tls: bool,
    pub spans: bool,
}

impl Server {
    pub fn name(self) -> String {
        let (tls, spans) =
            (if self.tls { "-tls" } else { "" }, if self.spans { "-spans" } else { "" });
        format!("{:?}{tls}{spans}", self.program).to_lowercase()
    }

    pub fn protocol(self) -> Protocol {
        match self.program {
            Program::Grpc => Protocol::Grpc,
            Program::Redis => Protocol::Redis,
            Program::Memcached => Protocol::Memcached,
            Program::Postgres => Protocol::Postgres,
            _ => Protocol::Http,
        }
    }

    /// A shell command. `$F` is the [`Files`].
    fn command(self) -> String {
        let (plain, secure) = match self.program {
            Program::Gunicorn => (
                "gunicorn --bind 127.0.0.1:$PORT --pythonpath $F wsgi:app",
                "--certfile $F/cert.pem --keyfile $F/key.pem",
            ),
            Program::Node => ("$NODE $F/server.js", ""),
            Program::Jvm => ("java -Xmx128m -XX:+UseSerialGC $F/Server.java", ""),
            Program::Go => ("$F/server http", ""),
            Program::Grpc => ("$F/server grpc", ""),
            Program::Nginx => ("sh $F/nginx.sh", ""),
            Program::Redis => (
                "redis-server --bind 127.0.0.1 --port $PORT --save '' --enable-debug-command yes",
                "--port 0 --tls-port $PORT --tls-cert-file $F/cert.pem --tls-key-file $F/key.pem \
                 --tls-auth-clients no",
            ),
            Program::Memcached => (
                "memcached -l 127.0.0.1 -p $PORT -I 1k -o slab_chunk_max=1024",
                "-Z -o ssl_chain_cert=$F/cert.pem,ssl_key=$F/key.pem",
            ),
            Program::Postgres => ("sh $F/postgres.sh", ""),
        };
        format!("exec {plain} {}", if self.tls { secure } else { "" })
    }

    /// It listens on a named port, and not on `PORT`.
    pub fn job(self, files: &Files, target_ms: u128) -> String {
        let (name, folder) = (self.name(), files.folder.path().display());
        let tls = if self.tls { format!("TLS = '{folder}',") } else { String::new() };
        let spans = if self.spans { "SPANS = 'yes'," } else { "" };
        let command = format!("export PORT=$PORT_MAIN; {}", self.command());
        format!(
            "name = '{name}'
             command = ['sh', '-c', {command:?}]
             env = {{ {tls} {spans} F = '{folder}', NODE = '{folder}/node' }}
             ports = {{ main = 0 }}
             ready = {{ tcp = true, port = 'main' }}
             cpu = 0.1
             promise = 'p99 under {target_ms} ms at 200 requests per second'"
        )
    }
}

/// The servers' sources and keys, where any user can read them.
pub struct Files {
    folder: TempDir,
    roots: RootCertStore,
}

impl Files {
    pub fn for_servers(servers: &[Server]) -> Self {
        let folder = tempfile::tempdir_in("/tmp").unwrap();
        let keys = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        fs::write(folder.path().join("cert.pem"), keys.cert.pem()).unwrap();
        fs::write(folder.path().join("key.pem"), keys.signing_key.serialize_pem()).unwrap();
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/peers/matrix/servers");
        let mut script = format!("cp {}/* .", source.display());
        if servers.iter().any(|server| server.program == Program::Node) {
            script += " && cp -L $(command -v node) node";
        }
        if servers.iter().any(|server| matches!(server.program, Program::Go | Program::Grpc)) {
            script += " && GO111MODULE=off GOPATH=/usr/share/gocode go build -o server server.go";
        }
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{script} && chmod -R a+rX .")]).current_dir(folder.path());
        assert!(shell.status().unwrap().success(), "{script}");
        let mut roots = RootCertStore::empty();
        roots.add(keys.cert.der().clone()).unwrap();
        Self { folder, roots }
    }

    #[allow(deprecated, reason = "ring is the provider that the program is built with")]
    pub fn tls(&self) -> ClientConfig {
        let config = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        config.with_root_certificates(self.roots.clone()).with_no_client_auth()
    }
}
