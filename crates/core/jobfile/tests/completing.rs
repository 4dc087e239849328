//! Variables, files and downloads.

use tailbound_jobfile::{Completed, Error, complete, from_json, likely_mistakes, to_json};
use tailbound_model::Contents;

const DIGEST: &str = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08";

/// Every `from` finds `day ${DAY}`. Whatever is accepted must reach a server unchanged.
fn read(fields: &str, values: &[(&str, &str)]) -> Result<Completed, Error> {
    let values = values.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect();
    let command = if fields.contains("command") { "" } else { "command = ['true']" };
    let file = format!("name = 'a'\n{command}\n{fields}").replace("DIGEST", DIGEST);
    let job = complete(file.as_bytes(), &values, &|_| Ok(b"day ${DAY}".into()))?;
    assert_eq!(from_json(to_json(&job.spec).to_string().as_bytes(), None).as_ref(), Ok(&job.spec));
    Ok(job)
}

#[test]
fn what_would_reach_the_program_unfilled_is_warned_of() {
    let warning = |fields| likely_mistakes(&read(fields, &[]).unwrap().spec).next();
    for (fields, fix) in [
        ("env.C = '${ADDRESS_SHOP_CACHE}'", "calls = [\"shop-cache\"]"),
        ("command = ['serve', '$PORT']", "${PORT}"),
        ("command = ['serve', '$PORT_ADMIN']\nports.admin = 0", "${PORT_ADMIN}"),
        ("command = ['serve', '${PORT:-80}']", "${PORT}"),
        ("command = ['publish', 'a b', 'part-${TAILBOUND_TASK_INDEX}']", "sh -c"),
        ("command = ['serve', '${KEY}']\nsecrets.KEY = 'key'", "sh -c"),
        ("command = ['sh', '-c', 'serve it']\nenv.PATH = '/opt/bin:${PATH}'", "sh -c"),
        ("env.LISTEN = ':$PORT'", "${PORT}"),
        ("command = ['serve', '--mode=$(MODE)']\nenv.MODE = 'a'", "sh -c"),
        ("command = ['serve', '--mode=${MODE}']\nenv.MODE = 'a'", "sh -c"),
        ("command = ['app.py']\nfiles = { 'app.py' = { text = '' } }", "./app.py"),
    ] {
        assert!(warning(fields).is_some_and(|it| it.message.contains(fix)), "{fields}");
    }
    for fields in [
        "env.C = '${ADDRESS_DB}'\ncalls = ['db']",
        "command = ['sh', '-c', 'serve ${ADDRESS_DB}']\nenv.ADDRESS_DB = 'a'",
        "command = ['sh', '-c', 'serve ${ADDRESS_DB:-localhost}']",
        "command = ['sh', '-c', 'ADDRESS_DB=$(cat db); serve ${ADDRESS_DB}']",
        "command = ['sh', '-c', 'serve $PORT']",
        "command = ['nice', '/bin/bash', '-c', '$HOME/serve']",
        "command = ['flock', 'lock', '-c', 'serve $TAILBOUND_TASK_INDEX']",
        "env = { LISTEN = ':${PORT_ADMIN}', HASH = '$2b$12$HOMEx' }\nports.admin = 0",
        "command = ['serve', '${PORT}', '$PORTAL']",
        "command = ['./app.py']\nfiles = { 'app.py' = { text = '' } }",
    ] {
        assert_eq!(warning(fields), None, "{fields}");
    }
}

#[test]
fn a_field_below_the_files_is_sent_above_them() {
    for line in ["warmup = '2s'", "ready = { http = '/' }"] {
        let error = read(&format!("[files]\n{line}"), &[]).unwrap_err();
        assert!(error.message.contains("move it above"), "{error}");
    }
    read("[files]\nwarmup = { text = '' }", &[]).unwrap();
}

#[test]
fn a_value_stays_text_and_fills_any_field() {
    let odd = "it's \"${N}\"\r\nreplicas = 9 \\";
    let fields = "tasks = '${N}'\nenv = { A = '<${DAY}>', B = '$${DAY}' }\n\
        files = { a = { from = 'a', expand = true }, b = { from = 'b' } }";
    let spec = read(fields, &[("DAY", odd), ("N", "3")]).unwrap().spec;
    assert_eq!(spec.shape.count(), 3);
    assert_eq!(Vec::from_iter(spec.template.env.values()), [&format!("<{odd}>"), "${DAY}"]);
    assert_eq!(spec.template.files["a"], Contents::Expanded(format!("day {odd}")));
    assert_eq!(spec.template.files["b"], Contents::Bytes(b"day ${DAY}".into()));
}

#[test]
fn another_files_variable_does_not_change_what_a_file_means() {
    for values in [&[][..], &[("FOR_ANOTHER_FILE", "1")]] {
        let Completed { spec, variables, .. } =
            read("command = ['make', '$${f}']", values).unwrap();
        assert_eq!(spec.template.command[1], "$${f}");
        assert_eq!(variables.not_escaped.as_deref(), Some("f"));
    }
}

#[test]
fn a_shells_default_does_not_hide_a_value_that_was_set() {
    let (job, values) = ("command = ['sh', '-c', 'copy ${DAY} ${DAY:-today}']", [("DAY", "mon")]);
    let error = read(job, &values).unwrap_err();
    assert!(error.message.contains("only where it is written ${DAY}"), "{error}");
    read("command = ['sh', '-c', 'DAY=${DAY:-today}; copy $DAY']", &values).unwrap_err();
    read("command = ['sh', '-c', 'DAY=${DAY}; copy ${DAY%n}']", &values).unwrap();
    let passed = read(&format!("{job}\nenv.DAY = '${{DAY}}'"), &values).unwrap();
    assert_eq!(passed.spec.template.command[2], "copy mon ${DAY:-today}");
}

#[test]
fn a_shells_form_is_refused_wherever_the_value_would_not_reach_it() {
    let script = |text: &str| format!("command = ['sh', '-c', '''{text}''']");
    for fields in [
        "env.DAY = '${DAY:-today}'".into(),
        "env = { DAY = '${DAY}', OUT = '${DAY:-today}' }".into(),
        script("load ${DAY} ${DAY:-today}") + "\nenv.DAY = ''",
        script("START_DAY=${DAY}; load ${DAY:-today}"),
        script("make DAY=${DAY}; load ${DAY:-today}"),
        script("DAY=${DAY} load ${DAY:-today}"),
        script("# DAY=${DAY}\nload ${DAY:-today}"),
        script("load ${DAY:-today}; DAY=${DAY}"),
        script("load ${DAY} ${#DAY}"),
    ] {
        let error = read(&fields, &[("DAY", "mon")]).expect_err(&fields);
        assert!(error.message.contains("only where it is written ${DAY}"), "{error}");
    }
    for start in
        ["export A DAY=\"${DAY}\" &&", "A='b c' DAY=${DAY} # the day\n", "set -e; (DAY=${DAY};"]
    {
        read(&script(&format!("{start} load ${{DAY:-today}}")), &[("DAY", "mon")]).expect(start);
    }
}

#[test]
fn a_shells_variables_are_left_to_it_and_a_missing_one_is_named() {
    let script = "for f in *; do echo ${f} ${HOME} ${PORT} ${MODE} ${X:-1} ${#f}; done";
    let job = |more| format!("command = ['sh', '-c', '{script} {more}']\nenv.MODE = 1");
    let filled = read(&job("${DAY}"), &[("DAY", "7")]).unwrap();
    assert_eq!(filled.spec.template.command[2], format!("{script} 7"));

    let released = read(&job("${JAVA_HOME} $${f}"), &[]).unwrap();
    assert_eq!(released.spec.template.command[2], format!("{script} ${{JAVA_HOME}} $${{f}}"));
    assert!(released.variables.unset.keys().eq(["JAVA_HOME"]));
    read(&job("${JAVA_HOME}"), &[("FOR_ANOTHER_FILE", "1")]).unwrap();

    for (fields, values) in
        [(&*job("${DAY} ${TAG}"), &[("DAY", "7")][..]), ("image = 'a:${TAG}'", &[])]
    {
        let error = read(fields, values).unwrap_err();
        assert!(error.message.contains("--set TAG=") && error.location.is_some(), "{error}");
    }
    let error = read(&job(&"${BIG}".repeat(9999)), &[("BIG", &"x".repeat(99_999))]).unwrap_err();
    assert!(error.message.contains("256 KiB"), "{error}");
}

#[test]
fn a_download_goes_where_its_url_says() {
    for (fields, to, unpack) in [
        ("url = 'https://a.example/x/App.TGZ?sig=1'", "", true),
        ("url = 'https://a.example/my%20app.jar'", "my app.jar", false),
        ("url = 'https://a.example/a.zip', unpack = false, to = './lib/'", "lib/a.zip", false),
        ("url = 'https://a.example/latest', unpack = true, to = 'app'", "app", true),
    ] {
        let spec =
            read(&format!("fetch = {{ {fields}, sha256 = 'SHA256:DIGEST' }}"), &[]).unwrap().spec;
        let fetch = &spec.template.fetch[0];
        assert_eq!((&*fetch.to, fetch.unpack, &*fetch.sha256), (to, unpack, DIGEST));
    }
}

#[test]
fn mistakes_in_files_and_downloads_are_named() {
    for (fields, cause) in [
        ("files.'../a'.text = ''", "working folder"),
        ("files.'/a'.text = ''", "working folder"),
        ("files = { a.text = '', 'a/b'.text = '' }", "clashes"),
        ("files.app.conf = { text = '' }", "\"app.conf\""),
        ("files.a = 'text'", "exactly one source"),
        ("files.a = { text = '', secret = 'key' }", "exactly one source"),
        ("files.a = { text = '${PORT_X}', expand = true }", "undeclared port"),
        ("fetch = { url = 'file:///a', sha256 = 'DIGEST' }", "https://"),
        ("fetch = { url = 'http://a.example/a' }", "sha256sum"),
        ("fetch = { url = 'http://a.example/..%2Fa', sha256 = 'DIGEST' }", "working folder"),
        ("fetch = { url = 'http://a.example/a.tar.xz', sha256 = 'DIGEST' }", "unpack = false"),
        ("fetch = { url = 'http://a.example/${V}', sha256 = 'DIGEST' }", "--set V="),
        ("after = ['a']", "cycle"),
        ("after = ['a']\ntasks = 1", "cycle"),
    ] {
        let error = read(fields, &[]).unwrap_err();
        assert!(error.message.contains(cause), "{fields}: {error}");
    }
}

#[test]
fn a_missing_variable_is_named_though_a_key_or_a_comment_has_its_name() {
    let with = |text| read(&format!("files.a.text = '''${{DAY}}\n{text}'''"), &[("DAY", "7")]);
    for text in ["DB=${DB}", "\"DB\": \"tcp://${DB}\"", "  # Set DB; then run\nhost ${DB}"] {
        assert!(with(text).unwrap_err().message.contains("--set DB="), "{text}");
    }
    for script in ["DB=a; DB=${DB}b", "DB=${DB:-a}\necho ${DB}", "read DB && echo ${DB}"] {
        with(script).unwrap();
    }
}

#[test]
fn a_key_is_refused_if_it_has_a_variable_that_is_set() {
    let fields = "command = ['serve', '${E}.conf']\nfiles = { '${E}.conf' = { text = 'a' } }";
    let error = read(fields, &[("E", "prod")]).unwrap_err();
    assert!(error.message.contains("write this key without ${E}"), "{error}");
    read(&fields.replace("{ '${E}", "{ 'app"), &[("E", "prod")]).unwrap();
}
