//! Compose's variables: `${NAME:-default}` and its kin, and the files that set them.

use std::collections::{BTreeMap, BTreeSet};

/// Fills in variables, and remembers those that were not set.
pub(super) struct Filler<'a> {
    pub lookup: &'a dyn Fn(&str) -> Option<String>,
    pub unset: BTreeSet<String>,
}

/// Defaults within defaults, beyond which the text is hardly meant.
const MAX_DEPTH: usize = 32;

fn is_in_name(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

/// The position of the brace that closes one which has just been opened.
fn closing(text: &str) -> Option<usize> {
    let mut depth = 1;
    text.bytes().position(|byte| {
        depth += i32::from(byte == b'{') - i32::from(byte == b'}');
        depth == 0
    })
}

impl Filler<'_> {
    pub fn fill(&mut self, text: &str) -> Result<String, String> {
        if text.matches("${").count() > MAX_DEPTH && text.contains(&"}".repeat(MAX_DEPTH)) {
            return Err(format!("variables are nested over {MAX_DEPTH} deep"));
        }
        let (mut filled, mut rest) = (String::new(), text);
        while let Some((before, after)) = rest.split_once('$') {
            filled += before;
            rest = if let Some(inner) = after.strip_prefix('{') {
                let end = closing(inner).ok_or("a ${ is not closed; write $$ for a dollar")?;
                filled += &self.value(&inner[..end])?;
                &inner[end + 1..]
            } else if after.starts_with(|it: char| is_in_name(it) && !it.is_ascii_digit()) {
                let rest = after.trim_start_matches(is_in_name);
                filled += &self.value(&after[..after.len() - rest.len()])?;
                rest
            } else {
                filled.push('$');
                after.strip_prefix('$').unwrap_or(after)
            };
        }
        Ok(filled + rest)
    }

    fn value(&mut self, form: &str) -> Result<String, String> {
        let operation = form.trim_start_matches(is_in_name);
        let name = &form[..form.len() - operation.len()];
        let plain = operation.strip_prefix(':');
        let value = (self.lookup)(name).filter(|it| plain.is_none() || !it.is_empty());
        match (plain.unwrap_or(operation).split_at_checked(1), value) {
            (None, None) if operation.is_empty() && !name.is_empty() => {
                self.unset.insert(name.into());
                Ok(String::new())
            }
            (None | Some(("-" | "?", _)), Some(value)) => Ok(value),
            (Some(("-", other)), None) | (Some(("+", other)), Some(_)) => self.fill(other),
            (Some(("+", _)), None) => Ok(String::new()),
            (Some(("?", _)), None) => Err(format!("{name} must be set, in your shell or in .env")),
            _ => Err(format!("Compose has no such form of ${{{name}}}; write $$ for a dollar")),
        }
    }
}

/// Reads `NAME=value` lines. A name alone takes its value from `lookup`.
pub(super) fn read_file(
    text: &str,
    lookup: &dyn Fn(&str) -> Option<String>,
) -> Result<BTreeMap<String, String>, String> {
    let entry = crate::job::pattern(
        r#"^(?:export[ \t]+)?([\w.-]+)[ \t]*(?:[=:][ \t]*(?:'([^']*)'|"((?:[^"\\]|\\[\s\S])*)"|([^\n]*)))?[ \t]*(?:#[^\n]*)?(?:\n|$)"#,
    );
    let (mut values, mut rest) = (BTreeMap::<String, String>::new(), text.trim_start());
    while !rest.is_empty() {
        if rest.starts_with('#') {
            rest = rest.split_once('\n').unwrap_or_default().1.trim_start();
            continue;
        }
        let line = text[..text.len() - rest.len()].matches('\n').count() + 1;
        let found = entry.captures(rest).ok_or(format!("line {line}: expected NAME=value"))?;
        let known = |name: &str| lookup(name).or_else(|| values.get(name).cloned());
        let mut filler = Filler { lookup: &known, unset: BTreeSet::new() };
        let value = match [2, 3, 4].map(|group| found.get(group).map(|it| it.as_str())) {
            [Some(literal), ..] => Ok(Some(literal.to_owned())),
            [_, Some(quoted), _] => filler.fill(&unescape(quoted)).map(Some),
            [.., Some(bare)] => {
                filler.fill(bare.split(" #").next().unwrap_or_default().trim()).map(Some)
            }
            _ => Ok(lookup(&found[1])),
        };
        let value = value.map_err(|cause| format!("line {line}: {cause}"))?;
        values.extend(value.map(|it| (found[1].to_owned(), it)));
        rest = rest[found[0].len()..].trim_start();
    }
    Ok(values)
}

fn unescape(text: &str) -> String {
    let escapes = [("\\n", "\n"), ("\\r", "\r"), ("\\t", "\t"), ("\\\"", "\""), ("\\$", "$$")];
    let plain =
        |part: &str| escapes.iter().fold(part.to_owned(), |it, (from, to)| it.replace(from, to));
    Vec::from_iter(text.split("\\\\").map(plain)).join("\\")
}
