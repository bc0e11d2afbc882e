use super::*;

/// Returns the names, or the file's error, or all invalid rows.
fn parse_with(text: &str, options: &ReadOptions<'_>) -> Result<Vec<String>, String> {
    let spreadsheet = parse_spreadsheet(text, options)?;
    if !spreadsheet.invalid_rows.is_empty() {
        return Err(spreadsheet.invalid_rows.join("; "));
    }
    Ok(spreadsheet.members.into_iter().map(|member| member.subscriber.name).collect())
}

fn parse_names(text: &str, column: Option<&str>) -> Result<Vec<String>, String> {
    parse_with(text, &ReadOptions { column, ..ReadOptions::default() })
}

fn parse_filtered(text: &str, filters: &[&str]) -> Result<Vec<String>, String> {
    let filters: Vec<RowFilter> = filters.iter().map(|filter| filter.parse().unwrap()).collect();
    parse_with(text, &ReadOptions { filters: &filters, checks_status: true, ..ReadOptions::default() })
}

#[test]
fn export_variants_give_the_same_subscribers() {
    for text in [
        "name,email\nA,a@x.org\nB,b@x.org\n",
        "\u{feff}E-Mail;Name\r\n A@X.org ;\"Last, First\"\r\n;\r\n\r\nb@x.org;B",
        "sep=;\nMembers, 2027\nExported by;;admin@x.org\n\nName;Email Address\nA;a@x.org\nB;b@x.org\nA;A@x.org\n",
        "name\temail\rA\ta@x.org\rB\tb@x.org\r",
        "email,note\na@x.org,\"two\nlines\"\nemail,note\nb@x.org,\n",
        "\u{feff}a@x.org\r\n\r\n# lapsed\r\n  B@x.org\r\n",
        "A;a@x.org\nB;b@x.org\n",
        "Al <a@x.org>\nDoe, Bo <b@x.org>\na@x.org.\n",
    ] {
        assert_eq!(parse_names(text, None).unwrap(), ["a@x.org", "b@x.org"], "{text:?}");
    }
    assert_eq!(parse_names("email,Courriel\nz@x.org,a@x.org", Some("courriel")).unwrap(), ["a@x.org"]);
    assert_eq!(parse_names("email\n'=a@x.org", None).unwrap(), ["=a@x.org"]);
    for text in ["", "\n\n", "email\n"] {
        assert!(parse_names(text, None).unwrap().is_empty());
    }
}

#[test]
fn ambiguous_rows_are_reported_with_their_number() {
    for (text, expected) in [
        ("name,email\r\n\r\nA,a@x.org\r\n\r\nB,b.x.org\r\n", "row 5: \"b.x.org\" is not an email address"),
        ("name,email\rA,a@x.org\rB,\r", "row 3: the column \"email\" is empty"),
        ("a.x.org\nb@x.org\n", "row 1: \"a.x.org\" is not an email address"),
        ("a@x.org, b@x.org\n", "row 1: several cells"),
        ("a@x.org\nemail\nb@x.org\n", "row 1: \"a@x.org\" is above the header in row 2"),
        ("email\na@x.org,b@x.org\n", "row 2: an email address is in a column without a heading"),
        ("email,name\na@x.org,\"A\nb@x.org,B\n", "row 2: a quoted cell spans lines"),
        ("email,mail\na@x.org,b@x.org\n", "row 1: several columns"),
        ("email,public key\na@x.org,abc\n", "row 2: invalid public key"),
        ("email\na\nb@x.org\nc\n", "row 2: \"a\" is not an email address; row 4: \"c\""),
    ] {
        let error = parse_names(text, None).unwrap_err();
        assert!(error.starts_with(expected), "{text:?}: {error}");
    }
}

#[test]
fn overlong_row_is_refused() {
    for filler in [",", "\"\n\",", "é"] {
        let text = format!("email\na@x.org\nb,{}\nc@x.org", filler.repeat(5 << 20));
        assert_eq!(parse_names(&text, None).unwrap_err(), "row 3: it exceeds the limit of 4 MiB");
    }
}

#[test]
fn former_members_need_a_filter() {
    let text =
        "email,Member status,plan\na@x.org,Ａctive.,gold\nb@x.org,Cancelled,gold\nc@x.org,trial,free\n,lapsed,\n";
    assert_eq!(parse_filtered(text, &["member status=active, TRIAL"]).unwrap(), ["a@x.org", "c@x.org"]);
    assert_eq!(parse_filtered(text, &["memberstatus!=cancelled,lapsed", "plan=gold"]).unwrap(), ["a@x.org"]);
    for (filters, expected) in [
        (&[][..], "row 3: the column \"Member status\" holds \"Cancelled\""),
        (&["plan=gold"], "row 3: the column \"Member status\" holds \"Cancelled\""),
        (&["member status!=canceled"], "row 3: the column \"Member status\" holds \"Cancelled\""),
        (
            &["member status=actve"],
            "--where selects no row: the column \"member status\" holds \"active\", \"cancelled\"",
        ),
        (&["state=active"], "no column has the heading \"state\""),
    ] {
        let error = parse_filtered(text, filters).unwrap_err();
        assert!(error.starts_with(expected), "{filters:?}: {error}");
    }
}

#[test]
fn other_columns_are_kept_without_earlier_tickets() {
    let options = ReadOptions { column: Some("work"), ..ReadOptions::default() };
    let spreadsheet = parse_spreadsheet("Name,Work,Ticket,Email,\nAda,a@x.org,secret,b@x.org,\n", &options).unwrap();
    assert_eq!(spreadsheet.other_headings, ["Name", "other Email"]);
    assert_eq!(spreadsheet.members[0].other_cells, vec!["Ada", "b@x.org"]);
}

#[test]
fn cell_values_do_not_select_the_header_or_the_delimiter() {
    for text in [
        "Name;Email;Contact by\r\nA;a@x.org;Post\r\nB;b@x.org;Post, Email, Phone\r\n",
        "a@x.org,A,Phone\nb@x.org,B,Email\n",
        "a@x.org,A,Email\nb@x.org,B,Phone\n",
        "1|a@x.org|news\n2|b@x.org|news,sport,arts\n",
        "1|a@x.org\n2|b@x.org|news;sport;arts;food\n",
        "By post, mail, phone or fax\nName;Email\nA;a@x.org\nB;b@x.org\n",
    ] {
        assert_eq!(parse_names(text, None).unwrap(), ["a@x.org", "b@x.org"], "{text:?}");
    }
}

#[test]
fn row_with_an_address_is_never_skipped_silently() {
    for (text, expected) in [
        ("\"email\",\"name\"\n\"a@x.org\",\"A\n\"b@x.org\",\"B\"\n", "row 2: a quoted cell spans lines"),
        ("name,email\n\"A,a@x.org\n\"B\",b@x.org\n", "row 2: a quoted cell spans lines"),
        ("a@x.org\nname,email\nB,b@x.org\n", "row 1: \"a@x.org\" is above the header"),
        ("A,a@x.org\nB,b@x.org\nemail,name\nc@x.org,C\n", "row 2: \"b@x.org\" is above the header"),
        ("email,name\na@x.org,A\nname,email\nB,b@x.org\n", "row 3: a second header differs"),
        ("name,referrer,email,plan\nDoe, A,b@x.org,a@x.org,gold\n", "row 2: its cell count is 5"),
        ("email,name\na@x.org|news,A\n", "row 2: \"a@x.org|news\" is not an email address"),
    ] {
        let error = parse_names(text, None).unwrap_err();
        assert!(error.starts_with(expected), "{text:?}: {error}");
    }
    let spreadsheet = parse_spreadsheet("Author,c@x.org\nemail\na@x.org\n", &ReadOptions::default()).unwrap();
    assert_eq!(spreadsheet.address_title_number, Some(1));
}

#[test]
fn filter_reports_a_row_whose_cells_are_not_under_their_headings() {
    for text in [
        "name,email,status\nA,a@x.org,active\nDoe, B,b@x.org,active\n",
        "name,email,status\nA,a@x.org,active\nb@x.org\n",
        "email,status\na@x.org,active\nb@x.org\n",
        "\nemail,name,status,note\nb@x.org,Doe, B,active,\na@x.org,A,active,\n",
        "name,email,status,\nA,a@x.org,active,\nDoe, B,b@x.org,active\n",
        "email,name,status,\na@x.org,A,active,\nb@x.org,Doe, B,active\n",
        "email,name,status,note\na@x.org,A,active,\nb@x.org,Doe, B,active,\n",
    ] {
        let error = parse_filtered(text, &["status=active"]).unwrap_err();
        assert!(error.starts_with("row 3: its cell count is"), "{text:?}: {error}");
    }
    let text = "email,status\na@x.org,active,\nb@x.org,trial,\n";
    assert_eq!(parse_filtered(text, &["status ! = trial"]).unwrap(), ["a@x.org"]);
}

#[test]
fn filter_refuses_other_operators() {
    for operator in [">=", "<=", " >= ", "=>", "==", "!==", "=!", "~=", "=~", "^=", "*=", "<>", ">"] {
        assert!(format!("paid{operator}2027").parse::<RowFilter>().is_err(), "{operator}");
    }
    assert_eq!(parse_filtered("email,age\na@x.org,<30\nb@x.org,30\n", &["age= <30"]).unwrap(), ["a@x.org"]);
}

#[test]
fn value_with_a_comma_needs_quotes() {
    let text = "email,plan\na@x.org,\"Gold, annual\"\nb@x.org,free\n";
    assert!(parse_filtered(text, &["plan!=Gold, annual"]).unwrap_err().contains("double quotes"));
    assert_eq!(parse_filtered(text, &["plan!=\"Gold, annual\""]).unwrap(), ["b@x.org"]);
    assert_eq!(parse_filtered("email,end\na@x.org,\nb@x.org,2026\n", &["end="]).unwrap(), ["a@x.org"]);
}

#[test]
fn quotes_around_a_value_make_no_difference_to_a_filter() {
    for text in
        ["email,plan\na@x.org,gold\nb@x.org,free", "\"email\", \"plan\"\n\"a@x.org\", \"gold\"\n\"b@x.org\", \"free\""]
    {
        for filter in ["plan!=gold", "plan != \"gold\"", "plan!='gold'", "plan != “gold”"] {
            assert_eq!(parse_filtered(text, &[filter]).unwrap(), ["b@x.org"], "{filter} on {text:?}");
        }
    }
    let error = parse_filtered("email,plan\na@x.org,\"A, x\"\nb@x.org,\"B, y\"", &["plan=\"A, x\", \"B, y\""]);
    assert!(error.unwrap_err().contains("--where is ambiguous"));
}

#[test]
fn short_row_is_invalid_if_a_missing_cell_would_change_its_selection() {
    let create_text = |row| format!("email,name,status,plan\na@x.org,A,active,gold\n{row}\nc@x.org,C,trial,free\n");
    for (row, filter) in [
        ("b@x.org,active,gold", "status=active"),
        ("b@x.org,active,gold", "status!=active"),
        ("b@x.org,active", "status!=active"),
        ("b@x.org,free", "plan!=free"),
        (r#""b@x.org","B,"active","gold""#, "status!=active"),
        (r#""b@x.org","B","active,"gold""#, "status!=active"),
        (r#""b@x.org","B","active,"free""#, "plan!=free"),
    ] {
        let error = parse_filtered(&create_text(row), &[filter]).unwrap_err();
        assert!(error.starts_with("row 3: its cell count is"), "{row}, {filter}: {error}");
    }
    // Some exports omit the empty cells at the end of a row.
    assert_eq!(parse_filtered(&create_text("b@x.org,B,active"), &["status=active"]).unwrap(), ["a@x.org", "b@x.org"]);
    assert_eq!(parse_filtered(&create_text("b@x.org,B,trial"), &["status=active"]).unwrap(), ["a@x.org"]);
}

#[test]
fn enclosed_address_is_not_another_subscriber() {
    for cell in [
        "'b@x.org'",
        "‘b@x.org’",
        "“b@x.org”",
        "(b@x.org)",
        "[b@x.org]",
        "「b@x.org」",
        "‹b@x.org›",
        "#b@x.org",
        "# B <b@x.org>",
        "'b@x.org",
        "(b@x.org).",
        "（b@x.org）",
    ] {
        for text in [format!("email\na@x.org\n{cell}\n"), format!("\na@x.org\n{cell}\n")] {
            let error = parse_names(&text, None).unwrap_err();
            assert!(error.starts_with("row 3:") && error.ends_with("leave only the address"), "{text:?}: {error}");
        }
    }
    assert!(parse_names("'b@x.org\nemail\na@x.org\n", None).is_err(), "a row above the header was skipped");
    assert_eq!(parse_names("o'neil@x.org\nb@[192.0.2.1]\n", None).unwrap(), ["o'neil@x.org", "b@[192.0.2.1]"]);
}

#[test]
fn commented_row_is_invalid_whatever_its_address_column() {
    for text in [
        "name,email\nA,a@x.org\n# B,b@x.org\n",
        "name,email\nA,a@x.org\n#Ben,b@x.org\n",
        "name,email\nA,a@x.org\n// B,b@x.org\n",
        "A,a@x.org\nC,c@x.org\n#B,b@x.org\n",
        "a@x.org\nc@x.org\n// B <b@x.org>\n",
        "a@x.org\nc@x.org\n//b@x.org\n",
    ] {
        let error = parse_names(text, None).unwrap_err();
        assert!(error.starts_with("row 3:") && error.contains("commented out"), "{text:?}: {error}");
    }
    assert_eq!(parse_names("order,email\n#1001,a@x.org\n#N/A,b@x.org\n", None).unwrap(), ["a@x.org", "b@x.org"]);
}

#[test]
fn status_with_several_words_marks_a_former_member() {
    for status in ["Former patron", "wc-cancelled", "incomplete_expired"] {
        let error = parse_filtered(&format!("email,Patron Status\na@x.org,{status}\n"), &[]).unwrap_err();
        assert!(error.contains("former members"), "{status}: {error}");
    }
    assert_eq!(parse_filtered("email,job\na@x.org,Former editor\n", &[]).unwrap(), ["a@x.org"]);
}

#[test]
fn title_with_an_address_heading_is_not_the_header() {
    for text in [
        "Email addresses\nName,Email\nA,a@x.org\n",
        "Email addresses\nEmail\na@x.org\n",
        "Email addresses\n\nEmail\na@x.org\n",
        "Email addresses,\nEmail,Name\na@x.org,A\n",
        "Sorted by:,Email\nEmail,Referred by\na@x.org,r@x.org\n",
    ] {
        assert_eq!(parse_names(text, None).unwrap(), ["a@x.org"], "{text:?}");
    }
    for text in ["email,contact by\n,Email\na@x.org,Phone\n", "name,email\nB,mail\nA,a@x.org\n"] {
        let error = parse_names(text, None).unwrap_err();
        assert!(error.starts_with("row 2:"), "{error}");
    }
}

#[test]
fn concatenated_files_may_each_have_a_byte_order_mark() {
    for header in ["", "\"email\"\r\n"] {
        let text = format!("\u{feff}{header}a@x.org\r\n\u{feff}{header}b@x.org\r\n");
        assert_eq!(parse_names(&text, None).unwrap(), ["a@x.org", "b@x.org"], "{text:?}");
    }
}

#[test]
fn address_above_the_header_is_never_skipped_silently() {
    for title in ["b@x.org (B)", "'B <b@x.org>'", "(B <b@x.org>)", " \"b@x.org\"", "# b@x.org"] {
        let result = parse_spreadsheet(&format!("{title}\nemail\na@x.org\n"), &ReadOptions::default());
        assert!(!result.is_ok_and(|spreadsheet| spreadsheet.address_title_number.is_none()), "{title}");
    }
}

#[test]
fn filter_value_that_selects_nothing_is_reported() {
    let text = "email,plan,paid\na@x.org,trial,yes\n";
    for filter in ["plan=trial,paid=no", "plan=trial, paid != yes"] {
        let error = parse_filtered(text, &[filter]).unwrap_err();
        assert!(error.contains("its own --where"), "{filter}: {error}");
    }
    let filters = ["plan=trial,glod".parse().unwrap()];
    let spreadsheet = parse_spreadsheet(text, &ReadOptions { filters: &filters, ..ReadOptions::default() }).unwrap();
    assert_eq!(spreadsheet.unused_selections, [r#"--where selects "glod", which is not in the column "plan""#]);
}

#[test]
fn address_with_a_suffix_is_not_another_subscriber() {
    for cell in ["b@x.org_x000D_", "mailto:b@x.org?subject=news", "b@x.org/", "b@x.org*"] {
        let error = parse_names(&format!("email\na@x.org\n{cell}\n"), None).unwrap_err();
        assert!(error.starts_with("row 3:") && error.ends_with("leave only the address"), "{cell}: {error}");
    }
    assert_eq!(parse_names("a_b/c?@mail_1.x.org\n", None).unwrap(), ["a_b/c?@mail_1.x.org"]);
}

#[test]
fn only_the_ticket_column_of_an_earlier_output_is_omitted() {
    let spreadsheet = parse_spreadsheet("email,ticket,Ticket #\na@x.org,secret,17\n", &ReadOptions::default()).unwrap();
    assert_eq!(spreadsheet.other_headings, ["Ticket #"]);
}
