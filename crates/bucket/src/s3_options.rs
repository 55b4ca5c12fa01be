//! From the `AWS_` variables to a configured S3 client.

use std::time::Duration;
use std::{collections::BTreeMap, sync::Arc};

use fencepost_core::{Error, Result};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{Certificate, ClientConfigKey, RetryConfig};
use url::{Host, Url};

use crate::SystemHost;
use crate::{dns::CachingConnector, role::Role, s3::split_url};

/// The longest wait for an answer, and for each further piece of it.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Idle connections are given up before a server or a router drops them unannounced.
pub(crate) const IDLE_CONNECTION_MAX: Duration = Duration::from_secs(15);

/// Where a bucket is, and how to sign in.
#[derive(Clone, Default)]
pub struct S3Options {
    /// `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The server. Without it, Amazon's. Several, with commas between them, share the keys by hash.
    pub endpoint: Option<String>,
    /// The region to sign for.
    pub region: Option<String>,
    /// The access key's id and its secret.
    pub keys: Option<(String, String)>,
    /// Whether, without keys, to ask the cloud's metadata service for a role's credentials.
    pub role_credentials: bool,
    /// Further settings, by the names of their `AWS_` variables. Unknown names are ignored.
    pub settings: BTreeMap<String, String>,
}

impl S3Options {
    /// Takes all but the URL from the usual `AWS_` variables.
    pub fn from_env(url: &str, role_credentials: bool) -> Self {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::from_variables(url, role_credentials, variables)
    }

    /// A blank variable counts as one that is not set.
    pub fn from_variables(
        url: &str,
        role_credentials: bool,
        variables: impl Iterator<Item = (String, String)>,
    ) -> Self {
        let settings: BTreeMap<_, _> = variables
            .map(|(name, value)| (name, value.trim().to_owned()))
            .filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
            .collect();
        let get = |name: &str| settings.get(name).cloned();
        Self {
            url: url.into(),
            endpoint: ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]
                .into_iter()
                .find_map(get),
            region: get("AWS_REGION"),
            keys: get("AWS_ACCESS_KEY_ID").zip(get("AWS_SECRET_ACCESS_KEY")),
            role_credentials,
            settings,
        }
    }

    /// Whether a variable of this name has any effect.
    pub fn is_variable(name: &str) -> bool {
        let is_the_librarys = name.to_ascii_lowercase().parse::<AmazonS3ConfigKey>().is_ok();
        name == "AWS_CA_BUNDLE" || (name.starts_with("AWS_") && is_the_librarys)
    }

    /// The URL in its one plain spelling, with no final slash.
    pub fn place(&self) -> Result<String> {
        let (bucket, prefix) = split_url(&self.url)?;
        Ok(format!("s3://{bucket}/{prefix}").trim_end_matches('/').into())
    }

    /// What works for now, but should not be left so on a node.
    pub fn warnings(&self) -> Vec<&'static str> {
        let is_exposed = |url: &Url| {
            url.scheme() == "http"
                && !match url.host() {
                    Some(Host::Ipv4(ip)) => ip.is_loopback(),
                    Some(Host::Ipv6(ip)) => ip.is_loopback(),
                    name => name == Some(Host::Domain("localhost")),
                }
        };
        let mut warnings = Vec::new();
        if self.endpoints().unwrap_or_default().iter().any(is_exposed) {
            warnings.push(
                "AWS_ENDPOINT_URL is http://, so all data and the cluster's secret cross the \
                 network in clear, and whoever sees the secret can issue tokens; use https://",
            );
        }
        if self.keys.is_some() && self.settings.contains_key("AWS_SESSION_TOKEN") {
            warnings.push(
                "AWS_SESSION_TOKEN is set, and a node cannot renew temporary keys: it will fail \
                 when they expire; use lasting keys, or none and --role-credentials",
            );
        }
        warnings
    }

    /// Empty for Amazon's.
    pub(crate) fn endpoints(&self) -> Result<Vec<Url>> {
        self.endpoint.iter().flat_map(|list| list.split(',')).map(parse_endpoint).collect()
    }

    /// It sends no request.
    pub(crate) fn client(&self, bucket: &str, endpoint: Option<&Url>) -> Result<AmazonS3> {
        let build = |builder: AmazonS3Builder| {
            builder
                .build()
                .map_err(|error| Error::Invalid(format!("an AWS_ variable is wrong: {error}")))
        };
        let builder = self.builder(endpoint)?.with_bucket_name(bucket);
        if self.keys.is_some() {
            return build(builder);
        }
        // Building a client is the library's only way to choose among the sources of a role.
        let plain = builder.clone();
        let new_source = Arc::new(move || Ok(plain.clone().build()?.credentials().clone()));
        build(builder.with_credentials(Arc::new(Role::new(SystemHost::shared(), new_source))))
    }

    /// The content of `AWS_CA_BUNDLE`, or nothing.
    fn authorities(&self) -> Result<Vec<u8>> {
        let Some(path) = self.settings.get("AWS_CA_BUNDLE") else { return Ok(Vec::new()) };
        let bad = |why: &str| Error::Invalid(format!("AWS_CA_BUNDLE names {path}: {why}"));
        let pem = std::fs::read(path).map_err(|error| bad(&error.to_string()))?;
        match Certificate::from_pem_bundle(&pem) {
            Ok(certificates) if !certificates.is_empty() => Ok(pem),
            _ => Err(bad("it has no certificate in PEM")),
        }
    }

    pub(crate) fn sends_md5(&self) -> bool {
        self.settings.get("AWS_CHECKSUM_ALGORITHM").is_some_and(|it| it.eq_ignore_ascii_case("md5"))
    }

    fn builder(&self, endpoint: Option<&Url>) -> Result<AmazonS3Builder> {
        // The store refuses a body that was damaged on the way. The signature covers this header,
        // so the far slower SHA-256 of the body is needed only by a store that lacks the CRC.
        let sends_md5 = self.sends_md5();
        let mut builder = AmazonS3Builder::new();
        if !sends_md5 {
            builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
        }
        for (name, value) in &self.settings {
            match name.to_ascii_lowercase().parse() {
                Ok(AmazonS3ConfigKey::Checksum) if sends_md5 => {}
                Ok(AmazonS3ConfigKey::Checksum) if value.parse::<Checksum>().is_err() => {
                    let advice = format!("{name} must be crc64nvme, sha256 or md5; got {value:?}");
                    return Err(Error::Invalid(advice));
                }
                Ok(key) => builder = builder.with_config(key, value),
                Err(_) => {}
            }
        }
        if let Some(endpoint) = endpoint {
            let endpoint = endpoint.as_str().trim_end_matches('/');
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        match &self.keys {
            Some((id, secret)) => {
                builder = builder.with_access_key_id(id).with_secret_access_key(secret)
            }
            None if self.role_credentials => {}
            None => {
                return Err(Error::Invalid(
                    "no keys for the object store: set AWS_ACCESS_KEY_ID and \
                     AWS_SECRET_ACCESS_KEY, or pass --role-credentials to use this machine's role"
                        .into(),
                ));
            }
        }
        let seconds = |time: Duration| format!("{}s", time.as_secs());
        Ok(builder
            // The library would repeat a conditional put unseen. `Store` owns that policy.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_allow_http(true)
            .with_http_connector(CachingConnector { authorities: self.authorities()? })
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout),
                seconds(SILENCE_MAX),
            )
            .with_config(
                AmazonS3ConfigKey::Client(ClientConfigKey::PoolIdleTimeout),
                seconds(IDLE_CONNECTION_MAX),
            )
            .with_unsigned_payload(true))
    }
}

fn parse_endpoint(text: &str) -> Result<Url> {
    let plain =
        |url: &Url| matches!(url.scheme(), "http" | "https") && !url.authority().contains('@');
    // The text is not shown, as it may hold a password.
    Url::parse(text).ok().filter(plain).ok_or_else(|| {
        Error::Invalid(
            "AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST, with no user name".into(),
        )
    })
}

#[cfg(test)]
mod tests {
    use AmazonS3ConfigKey as Key;

    use super::*;

    fn options(file: &str) -> S3Options {
        let lines = file.split('\n').filter_map(|line| line.split_once('='));
        let variables = lines.map(|(name, value)| (name.into(), value.into()));
        S3Options::from_variables("s3://b/p", true, variables)
    }

    fn setting(file: &str, key: Key) -> Option<String> {
        options(file).builder(None).unwrap().get_config_value(&key)
    }

    #[test]
    fn blank_keys_leave_the_role_in_charge() {
        let blank = "AWS_ACCESS_KEY_ID=\nAWS_SECRET_ACCESS_KEY= \r\nAWS_SESSION_TOKEN=\r\n";
        for file in [blank, include_str!("../../../packaging/node.env")] {
            for key in [Key::AccessKeyId, Key::SecretAccessKey, Key::Token] {
                assert_eq!(setting(file, key), None, "{key:?}");
            }
        }
    }

    /// The only test here that sends requests, and only to its own server.
    #[tokio::test]
    async fn a_role_is_fetched_from_the_metadata_service_although_the_keys_are_blank() {
        use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let file =
            format!("AWS_METADATA_ENDPOINT={url}\r\nAWS_ENDPOINT_URL={url}\r\nAWS_ACCESS_KEY_ID=");
        assert_eq!(setting(&file, Key::MetadataEndpoint), Some(url));
        let keys = r#"{"AccessKeyId": "lent", "SecretAccessKey": "s", "Token": "t",
                       "Expiration": "2999-01-01T00:00:00Z"}"#;
        let serve = async {
            for body in ["session", "role", keys] {
                let mut socket = listener.accept().await.unwrap().0;
                let mut head = BufReader::new(&mut socket).lines();
                while head.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
                let reply = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
                socket.write_all(reply.as_bytes()).await.unwrap();
            }
            std::future::pending().await
        };
        let client = options(&file).client("b", None).unwrap();
        assert_eq!(format!("{:?}", client.credentials()), "Role");
        tokio::select! {
            credential = client.credentials().get_credential() => {
                assert_eq!(credential.unwrap().key_id, "lent");
            }
            () = serve => {}
        }
    }

    #[test]
    fn no_setting_keeps_a_carriage_return() {
        let file = "AWS_SESSION_TOKEN=t\r\nAWS_DEFAULT_REGION=r\r\nAWS_ROLE_ARN=a\r\n";
        for (key, value) in [(Key::Token, "t"), (Key::Region, "r"), (Key::RoleArn, "a")] {
            assert_eq!(setting(file, key).as_deref(), Some(value));
        }
    }

    #[test]
    fn the_checksum_can_be_chosen() {
        let chosen = |file| setting(file, Key::Checksum).unwrap().to_lowercase();
        assert_eq!([chosen(""), chosen("AWS_CHECKSUM_ALGORITHM=SHA256")], ["crc64nvme", "sha256"]);
        let error = options("AWS_CHECKSUM_ALGORITHM=sha1").builder(None).err().unwrap();
        assert!(error.to_string().contains("crc64nvme, sha256 or md5"), "{error}");
    }

    #[test]
    fn a_bundle_of_authorities_that_cannot_be_used_is_refused() {
        for (path, cause) in [("absent.pem", "No such file"), ("Cargo.toml", "no certificate")] {
            let error = options(&format!("AWS_CA_BUNDLE={path}")).builder(None).err().unwrap();
            assert!(error.to_string().contains(cause), "{error}");
        }
    }

    #[test]
    fn clear_text_beyond_loopback_and_temporary_keys_are_warned_of() {
        for (file, count) in [
            ("", 0),
            ("AWS_ENDPOINT_URL=http://127.0.0.1:1,http://LOCALHOST:2,http://[::1]:3", 0),
            ("AWS_ENDPOINT_URL=https://store.invalid", 0),
            ("AWS_ENDPOINT_URL=http://127.0.0.1:1,http://store.invalid", 1),
            ("AWS_ACCESS_KEY_ID=a\nAWS_SECRET_ACCESS_KEY=b\nAWS_SESSION_TOKEN=c", 1),
        ] {
            assert_eq!(options(file).warnings().len(), count, "{file}");
        }
    }
}
