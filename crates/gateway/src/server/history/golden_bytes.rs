//! The tables of the history after all migrations, and the messages that refill it.

use super::database::open_database;
use super::refill::Message;
use nexbridge_fixtures::GoldenBytes;
use std::path::Path;

#[test]
fn history_is_unchanged() {
    let connection = open_database(Path::new(":memory:")).unwrap();
    let query = "SELECT group_concat(sql, char(10) ORDER BY name) FROM sqlite_schema";
    let schema: String = connection.query_row(query, [], |row| row.get(0)).unwrap();
    GoldenBytes::default()
        .add_text("schema", &schema)
        .add_type::<Message>("message")
        .assert_unchanged("history");
}
