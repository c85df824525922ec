//! A store on loopback, which gives scripted replies.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    thread,
};

use object_store::{ObjectStore, ObjectStoreExt, aws::AmazonS3, path::Path};

use super::*;

const FOLDER: &str = "<CommonPrefixes><Prefix>7/</Prefix></CommonPrefixes>";

fn store(replies: Vec<String>) -> AmazonS3 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for reply in replies {
            let (mut link, _) = listener.accept().unwrap();
            BufReader::new(&link).lines().map(Result::unwrap).find(String::is_empty);
            link.write_all(reply.as_bytes()).unwrap();
        }
    });
    let s3 = from_env().with_config(AmazonS3ConfigKey::S3Endpoint, endpoint).with_allow_http(true);
    let s3 = s3.with_access_key_id("test").with_secret_access_key("test");
    s3.with_bucket_name("books").build().unwrap()
}

fn reply(status: u16, body: &str) -> String {
    let headers = format!("connection: close\r\netag: \"0\"\r\ncontent-length: {}", body.len());
    format!("HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}")
}

fn listing(contents: &str) -> String {
    let root = "ListBucketResult xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"";
    reply(200, &format!("<?xml version=\"1.0\"?>\n<{root}>{contents}</ListBucketResult>"))
}

fn error(status: u16, code: &str) -> String {
    reply(status, &format!("<Error><Code>{code}</Code></Error>"))
}

fn broken_off(reply: String) -> String {
    reply[..reply.len() - 9].into()
}

#[tokio::test]
async fn what_is_not_a_whole_listing_is_an_error() {
    let truncated = format!("{FOLDER}<IsTruncated>true</IsTruncated>");
    let with_empty_token = format!("{truncated}<NextContinuationToken/>");
    for bad in [listing(&truncated), listing(&with_empty_token), reply(200, "<html></html>")] {
        assert!(store(vec![bad.clone()]).list_with_delimiter(None).await.is_err(), "{bad}");
    }
}

#[tokio::test]
async fn a_page_of_a_listing_that_fails_is_asked_for_again() {
    let first = "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>";
    let unclosed = reply(200, "<ListBucketResult><Name>books</Name>");
    for bad in [broken_off(listing(FOLDER)), error(200, "InternalError"), reply(200, ""), unclosed]
    {
        let store = store(vec![listing(first), bad.clone(), listing(FOLDER)]);
        let folders = store.list_with_delimiter(None).await.expect(&bad).common_prefixes;
        assert_eq!(folders, [Path::from("7")], "{bad}");
    }
}

#[tokio::test]
async fn a_write_outlasts_a_passing_error_and_no_other() {
    let (name, done) = (Path::from("7"), reply(200, "<CopyObjectResult></CopyObjectResult>"));
    let timed_out = error(400, "RequestTimeout");
    for bad in [timed_out.clone(), broken_off(timed_out), broken_off(done.clone())] {
        let store = store(vec![bad.clone(), done.clone(), bad.clone(), done.clone()]);
        store.put(&name, "".into()).await.expect(&bad);
        store.copy(&name, &Path::from("8")).await.expect(&bad);
    }
    assert!(store(vec![error(400, "InvalidRequest"), done]).put(&name, "".into()).await.is_err());
}
