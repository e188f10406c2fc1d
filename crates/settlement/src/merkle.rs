//! Merkle trees, with which one signature covers many values. `docs/auditor.md` specifies the hashes.

use serde::{Deserialize, Serialize};

pub type NodeHash = [u8; 32];

const LEAF_PREFIX: u8 = 0;
const PARENT_PREFIX: u8 = 1;
const ROOT_DOMAIN: &str = "nexbridge batch root v4\0";

/// The other child of a node on the way from a leaf to the root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sibling {
    Left(NodeHash),
    Right(NodeHash),
}

pub fn hash_leaf(signed_bytes: &[u8]) -> NodeHash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[LEAF_PREFIX]).update(signed_bytes);
    hasher.finalize().into()
}

fn hash_parent(left: &NodeHash, right: &NodeHash) -> NodeHash {
    let mut bytes = [PARENT_PREFIX; 65];
    bytes[1..33].copy_from_slice(left);
    bytes[33..].copy_from_slice(right);
    blake3::hash(&bytes).into()
}

/// The levels from the leaves to the root. The last node of an odd level moves up unchanged.
pub struct Tree(Vec<Vec<NodeHash>>);

impl Tree {
    pub fn new(leaves: Vec<NodeHash>) -> Self {
        let build_parents = |level: &Vec<NodeHash>| {
            let parents = level.chunks(2).map(|children| match children {
                [left, right] => hash_parent(left, right),
                _ => children[0],
            });
            (level.len() > 1).then(|| parents.collect())
        };
        Self(std::iter::successors(Some(leaves), build_parents).collect())
    }

    pub fn get_leaves(&self) -> &[NodeHash] {
        &self.0[0]
    }

    /// Returns the siblings of the leaf at `index`, from the leaf upward.
    pub fn build_path(&self, mut index: usize) -> Vec<Sibling> {
        let mut path = Vec::with_capacity(self.0.len());
        for level in &self.0 {
            if index % 2 == 1 {
                path.push(Sibling::Left(level[index - 1]));
            } else {
                path.extend(level.get(index + 1).copied().map(Sibling::Right));
            }
            index /= 2;
        }
        path
    }
}

/// See [`Tree::build_path`].
pub fn build_path(leaves: &[NodeHash], index: usize) -> Vec<Sibling> {
    Tree::new(leaves.to_vec()).build_path(index)
}

/// Returns the bytes that a gateway signs for the tree in which `leaf` has `path`.
pub fn compute_signed_root(leaf: NodeHash, path: &[Sibling]) -> Vec<u8> {
    let root = path.iter().fold(leaf, |node, sibling| match sibling {
        Sibling::Left(left) => hash_parent(left, &node),
        Sibling::Right(right) => hash_parent(&node, right),
    });
    [ROOT_DOMAIN.as_bytes(), &root].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leaf_reaches_the_root_only_by_its_own_path() {
        for leaf_count in 2..=19u8 {
            let leaves = Vec::from_iter((0..leaf_count).map(|index| hash_leaf(&[index])));
            let root = compute_signed_root(leaves[0], &build_path(&leaves, 0));
            for path_index in 0..leaves.len() {
                let path = build_path(&leaves, path_index);
                assert!(path.len() <= leaf_count.next_power_of_two().ilog2() as usize);
                for (index, leaf) in leaves.iter().enumerate() {
                    assert_eq!(
                        compute_signed_root(*leaf, &path) == root,
                        index == path_index
                    );
                }
            }
        }
    }
}
