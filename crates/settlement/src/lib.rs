//! Zero-sum flow records between neighbors, free of I/O.
