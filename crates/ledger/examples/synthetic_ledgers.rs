//! Writes the manifest and the ledgers of a ring of sites, to measure the commands that read them.
//!
//! `cargo run --release --example synthetic_ledgers SITE_COUNT INTERVAL_COUNT` prints their temporary directory.

#[allow(dead_code)]
#[path = "../tests/ledger/books.rs"]
mod books;

use books::{Books, Clearing};
use nexbridge_types::Signed;

fn main() {
    let [site_count, interval_count] = [1, 2].map(|index| {
        let argument = std::env::args().nth(index);
        (argument.and_then(|text| text.parse::<u32>().ok()))
            .expect("the arguments are SITE_COUNT and INTERVAL_COUNT")
    });
    let mut books = Books::new(&vec![1_000; site_count as usize]);
    for interval in 0..interval_count {
        books.add_clearing(&Clearing {
            metered_kwh: (0..site_count)
                .map(|site| (site, i64::from((site + interval) % 50)))
                .collect(),
            ..Clearing::default()
        });
    }
    (0..site_count).for_each(|site| drop(books.write_ledger(site, Vec::new())));
    let directory = books.directory.keep();
    let manifest = Signed::new(books.fleet.manifest, &books.fleet.authority);
    nexbridge_fleet::files::write_manifest(&directory.join("fleet.manifest"), &manifest)
        .expect("the directory is writable");
    println!("{}", directory.display());
}
