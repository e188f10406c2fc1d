//! The files in which an entry site keeps the gateways' replicas. They outlive a replaced ledger.

use nexbridge_settlement::transport::{LogReplica, LogReplicaKey};
use nexbridge_settlement::{decode, encode};
use std::fs::{self, File};
use std::io;
use std::path::Path;

const DIRECTORY_NAME: &str = "log-replicas";

pub(super) fn write_replicas(data_directory: &Path, replicas: &[LogReplica]) -> io::Result<()> {
    if replicas.is_empty() {
        return Ok(());
    }
    let directory = data_directory.join(DIRECTORY_NAME);
    fs::create_dir_all(&directory)?;
    File::open(data_directory)?.sync_all()?;
    for replica in replicas {
        let name = match replica.key {
            LogReplicaKey::Prices => "prices.v1".to_owned(),
            LogReplicaKey::Exclusions => "exclusions.v1".to_owned(),
            LogReplicaKey::Receipt(site, period) => format!("receipt-{site}-{period}.v1"),
        };
        if replica.is_deletion() {
            match fs::remove_file(directory.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => continue,
            }
        }
        let content = encode(&(replica, compute_checksum(replica)));
        nexbridge_fleet::files::replace_file(&directory.join(name), &content)
            .map_err(io::Error::other)?;
    }
    Ok(())
}

/// Omits a damaged file, which the gateway then sends again.
pub(super) fn read_replicas(data_directory: &Path) -> io::Result<Vec<LogReplica>> {
    let entries = match fs::read_dir(data_directory.join(DIRECTORY_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut replicas = Vec::new();
    for entry in entries {
        let path = entry?.path();
        if path.extension().is_none_or(|extension| extension != "v1") {
            continue;
        }
        match fs::read(&path)
            .ok()
            .and_then(|content| decode::<(LogReplica, [u8; 32])>(&content))
        {
            Some((replica, checksum)) if checksum == compute_checksum(&replica) => {
                replicas.push(replica)
            }
            _ => log::warn!(
                "{} is damaged; fetching it again from a gateway",
                path.display()
            ),
        }
    }
    Ok(replicas)
}

fn compute_checksum(replica: &LogReplica) -> [u8; 32] {
    blake3::hash(&encode(replica)).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::NodeId;

    #[test]
    fn replicas_are_read_back_except_for_a_damaged_or_deleted_one() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(read_replicas(directory.path()).unwrap(), []);
        let replicas =
            [LogReplicaKey::Prices, LogReplicaKey::Receipt(NodeId(5), 0)].map(|key| LogReplica {
                key,
                sequence: 7,
                body: vec![1, 2, 3],
            });
        write_replicas(directory.path(), &replicas).unwrap();
        let path = directory.path().join("log-replicas/prices.v1");
        let mut content = fs::read(&path).unwrap();
        content[1] ^= 0x40;
        fs::write(path, content).unwrap();
        assert_eq!(read_replicas(directory.path()).unwrap(), replicas[1..]);
        let deletion = LogReplica::build_deletion(replicas[1].key);
        write_replicas(directory.path(), &[deletion.clone(), deletion]).unwrap();
        assert_eq!(read_replicas(directory.path()).unwrap(), []);
    }
}
