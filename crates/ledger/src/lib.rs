//! SQLite storage, statements, export and verification of flow records.
