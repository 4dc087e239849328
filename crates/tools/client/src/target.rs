//! Where a cluster is, and how to be let in.

use std::{env, fs, path::Path};

use reqwest::Url;
use tailbound_model::Secret;
use tailbound_transport::enrol::JoinUrl;

use crate::Error;

/// Holds the servers' URLs, comma-separated.
pub const ADDRESS_VARIABLE: &str = "TAILBOUND_ADDR";
/// Holds the API token.
pub const TOKEN_VARIABLE: &str = "TAILBOUND_TOKEN";
/// Holds the path of the cluster's CA certificate.
pub const CA_VARIABLE: &str = "TAILBOUND_CACERT";

/// A cluster, and the credentials for it.
#[derive(Clone, Debug)]
pub struct Target {
    /// The servers' URLs. Without a scheme, loopback is HTTP and anything else HTTPS.
    pub addresses: Vec<String>,
    /// The API token.
    pub token: Secret,
    /// The certificates that an HTTPS server's must be signed by.
    pub ca_pem: Option<String>,
}

impl Target {
    /// The cluster that the environment names, if it names one.
    pub fn from_env() -> Result<Option<Self>, Error> {
        let variable = |name| env::var(name).ok().filter(|value| !value.trim().is_empty());
        let Some(addresses) = variable(ADDRESS_VARIABLE) else { return Ok(None) };
        let token = variable(TOKEN_VARIABLE).ok_or_else(|| {
            Error::Invalid(format!(
                "{ADDRESS_VARIABLE} is set, but {TOKEN_VARIABLE} is not; \
                 the first server keeps a token in admin.token in its data folder"
            ))
        })?;
        Ok(Some(Self {
            addresses: addresses
                .split([',', ' '])
                .filter(|a| !a.is_empty())
                .map(Into::into)
                .collect(),
            token: Secret::new(token.trim_start_matches('\u{feff}').trim()),
            ca_pem: variable(CA_VARIABLE).map(|path| read_ca(path.as_ref())).transpose()?,
        }))
    }

    pub(crate) fn urls(&self) -> Result<Vec<Url>, Error> {
        if self.addresses.is_empty() {
            return Err(Error::Invalid(format!("{ADDRESS_VARIABLE} names no server")));
        }
        self.addresses.iter().map(|address| self.url(address.trim())).collect()
    }

    fn url(&self, address: &str) -> Result<Url, Error> {
        let invalid =
            |fix: &str| Error::Invalid(format!("{ADDRESS_VARIABLE} has {address:?}; {fix}"));
        let url = address.parse::<JoinUrl>().ok().and_then(|url| Url::parse(&url.to_string()).ok());
        match url {
            None => Err(invalid("write https://HOST:PORT (http:// is only for loopback)")),
            Some(url) if url.scheme() == "https" && self.ca_pem.is_none() => {
                Err(invalid(&format!("set {CA_VARIABLE} to a copy of a server's ca.pem")))
            }
            Some(url) => Ok(url),
        }
    }
}

fn read_ca(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| {
        Error::Invalid(format!("cannot read {CA_VARIABLE} ({}): {cause}", path.display()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn url(address: &str, ca_pem: Option<&str>) -> Result<String, String> {
        let target =
            Target { addresses: vec![], token: Secret::new("t"), ca_pem: ca_pem.map(Into::into) };
        target.url(address).map(String::from).map_err(|error| error.to_string())
    }

    #[test]
    fn the_token_never_leaves_the_machine_in_the_clear() {
        assert_eq!(url("127.0.0.1:7401", None).unwrap(), "http://127.0.0.1:7401/");
        assert_eq!(url("http://[::1]:7401/", None).unwrap(), "http://[::1]:7401/");
        assert_eq!(url("a.example:7401", Some("")).unwrap(), "https://a.example:7401/");
        assert!(url("http://a.example:7401", None).unwrap_err().contains("write https://"));
        assert!(url("https://a.example", None).unwrap_err().contains(CA_VARIABLE));
    }
}
