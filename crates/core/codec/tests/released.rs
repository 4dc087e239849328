//! A released field or variant keeps its number, which is its place in its type.
//!
//! `released.txt` has the types of the last release. For a new release, or after a rename, write it
//! again with `PIN=1 cargo test -p tailbound-codec --test released`.

use std::{collections::BTreeMap, fs, path::Path};

use quote::ToTokens;
use syn::{Fields, Item};

/// The sources with types that are stored or sent.
const SOURCES: [&str; 16] = [
    "core/feed",
    "core/gate",
    "core/history",
    "core/ledger",
    "core/lifecycle",
    "core/model",
    "core/requests",
    "core/sketch",
    "core/wire",
    "node/agent",
    "node/archive",
    "node/consensus",
    "node/hierarchy",
    "node/historian",
    "node/isolation",
    "node/transport",
];

/// The members of each struct, enum and variant, in order.
type Types = BTreeMap<String, Vec<String>>;

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn members(fields: &Fields) -> Vec<String> {
    let stored = fields.iter().filter(|it| !it.attrs.iter().any(|it| text(it) == "#[serde(skip)]"));
    stored.map(|it| format!("{}:{}", text(&it.ident), text(&it.ty))).collect()
}

/// Adds the types in `source`. A name may be used in several files of a crate.
fn add_types(place: &str, source: &str, types: &mut Types) {
    let is_stored = |attrs: &[syn::Attribute]| {
        attrs.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Serialize"))
    };
    for item in syn::parse_file(source).unwrap().items {
        match item {
            Item::Struct(it) if is_stored(&it.attrs) => {
                types.insert(format!("{place}::{}", it.ident), members(&it.fields));
            }
            Item::Enum(it) if is_stored(&it.attrs) => {
                let name = format!("{place}::{}", it.ident);
                for variant in it.variants.iter().filter(|it| !it.fields.is_empty()) {
                    types.insert(format!("{name}::{}", variant.ident), members(&variant.fields));
                }
                types.insert(name, it.variants.iter().map(|it| text(&it.ident)).collect());
            }
            // These declare an enum, with a text for each variant.
            Item::Macro(it) if ["kinds", "named"].iter().any(|name| it.mac.path.is_ident(name)) => {
                let body = it.mac.tokens.to_string();
                let words = Vec::from_iter(body.split_whitespace());
                let variants = words
                    .windows(2)
                    .filter(|it| it[1] == "=" && it[0].starts_with(char::is_uppercase));
                let variants = Vec::from_iter(variants.map(|it| it[0].to_owned()));
                types.insert(format!("{place}::{}..", variants[0]), variants);
            }
            _ => {}
        }
    }
}

#[expect(clippy::disallowed_methods, reason = "it reads the sources")]
fn add_folder(root: &Path, folder: &Path, types: &mut Types) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            add_folder(root, &path, types);
        } else if path.extension().is_some_and(|it| it == "rs") {
            let place = path.strip_prefix(root).unwrap().display().to_string();
            add_types(&place, &fs::read_to_string(&path).unwrap(), types);
        }
    }
}

/// The released types that do not begin as they did.
fn broken<'a>(released: &'a Types, now: &Types) -> Vec<&'a String> {
    let is_kept = |name, then| now.get(name).is_some_and(|now| now.starts_with(then));
    released
        .iter()
        .filter(|(name, then)| !is_kept(*name, &then[..]))
        .map(|(name, _)| name)
        .collect()
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it reads the sources")]
fn no_released_field_has_moved() {
    let own = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (root, list, mut now) = (own.join("../.."), own.join("tests/released.txt"), Types::new());
    SOURCES.iter().for_each(|it| add_folder(&root, &root.join(it).join("src"), &mut now));
    assert!(now["core/model/src/job.rs::Template"][0] == "class:Class");
    if std::env::var_os("PIN").is_some() {
        let lines = now.iter().map(|(name, members)| format!("{name} {}\n", members.join(" ")));
        fs::write(&list, lines.collect::<String>()).unwrap();
    }
    let list = fs::read_to_string(list).unwrap();
    let lines = list.lines().map(|line| line.split_whitespace().map(String::from));
    let released = lines.map(|mut words| (words.next().unwrap(), words.collect())).collect();
    assert_eq!(broken(&released, &now), [""; 0], "add new fields last, and keep the others");
}

#[test]
fn only_an_addition_at_the_end_passes() {
    let types = |body: &str| {
        let mut types = Types::new();
        add_types("", &format!("#[derive(Serialize)] enum A {{ {body} }}"), &mut types);
        types
    };
    let released = types("B { c: u8 }, D");
    assert!(broken(&released, &types("B { #[serde(skip)] f: u8, c: u8, e: u8 }, D, E")).is_empty());
    for changed in ["B { e: u8, c: u8 }, D", "B { c: String }, D", "D, B { c: u8 }", "B { c: u8 }"]
    {
        assert!(!broken(&released, &types(changed)).is_empty(), "{changed}");
    }
}
