//! A prefix in S3 whose older files lie under another name.
//!
//! Up to format 11, characters such as `ü` and `~` in a prefix were percent-encoded. Files are now written under
//! the prefix as it was given, and are read, listed and deleted under both. So the old ones can stay, or be
//! moved at any time.

use std::{collections::BTreeMap, fmt, sync::Arc};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    path::Path, prefix::PrefixStore,
};

/// The files under `prefix`. Fails if that has `..` or a control character.
pub fn under(bucket: Arc<dyn ObjectStore>, prefix: &str) -> Result<Arc<dyn ObjectStore>> {
    let names = Vec::from_iter(prefix.split('/').filter(|name| !["", "."].contains(name)));
    let (own, encoded) = (Path::parse(names.join("/"))?, Path::from(prefix));
    let store = |prefix| Arc::new(PrefixStore::new(bucket.clone(), prefix));
    Ok(match own == encoded {
        true => store(own),
        false => Arc::new(Both { own: store(own), encoded: store(encoded) }),
    })
}

#[derive(Clone, Debug)]
struct Both {
    own: Arc<dyn ObjectStore>,
    encoded: Arc<dyn ObjectStore>,
}

impl fmt::Display for Both {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.own.fmt(f)
    }
}

type Listing = BoxStream<'static, Result<ObjectMeta>>;

impl Both {
    /// The old name is listed first, so a file that is being moved is not missed.
    fn union(&self, list: impl Fn(&dyn ObjectStore) -> Listing) -> Listing {
        let all = list(&*self.encoded).chain(list(&*self.own)).try_collect();
        let files = stream::once(all).map_ok(|all| stream::iter(distinct(all)).map(Ok));
        files.try_flatten().boxed()
    }
}

/// In order of name, and of two with one name the later.
fn distinct(files: Vec<ObjectMeta>) -> Vec<ObjectMeta> {
    let mut by_name = BTreeMap::new();
    by_name.extend(files.into_iter().map(|file| (file.location.clone(), file)));
    by_name.into_values().collect()
}

#[async_trait]
impl ObjectStore for Both {
    async fn put_opts(&self, name: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.own.put_opts(name, data, how).await
    }

    async fn put_multipart_opts(
        &self,
        name: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.own.put_multipart_opts(name, how).await
    }

    async fn get_opts(&self, name: &Path, how: GetOptions) -> Result<GetResult> {
        match self.own.get_opts(name, how.clone()).await {
            Err(Error::NotFound { .. }) => self.encoded.get_opts(name, how).await,
            found => found,
        }
    }

    fn delete_stream(
        &self,
        names: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.own.delete_stream(self.encoded.delete_stream(names))
    }

    fn list(&self, folder: Option<&Path>) -> Listing {
        self.union(|store| store.list(folder))
    }

    fn list_with_offset(&self, folder: Option<&Path>, offset: &Path) -> Listing {
        self.union(|store| store.list_with_offset(folder, offset))
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let old = self.encoded.list_with_delimiter(folder).await?;
        let new = self.own.list_with_delimiter(folder).await?;
        let mut common_prefixes = [old.common_prefixes, new.common_prefixes].concat();
        common_prefixes.sort();
        common_prefixes.dedup();
        Ok(ListResult { common_prefixes, objects: distinct([old.objects, new.objects].concat()) })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        match self.own.copy_opts(from, to, how.clone()).await {
            Err(Error::NotFound { .. }) => {
                let old = self.encoded.get(from).await?.bytes().await?;
                self.own.put(from, old.into()).await?;
                self.own.copy_opts(from, to, how).await
            }
            copied => copied,
        }
    }
}

#[tokio::test]
async fn new_files_lie_under_the_prefix_as_given_and_old_ones_stay_readable() {
    async fn names(store: &dyn ObjectStore) -> Vec<String> {
        store.list(None).map_ok(|it| it.location.to_string()).try_collect().await.unwrap()
    }
    let bucket = Arc::new(object_store::memory::InMemory::new());
    for name in ["1/old", "1/both", "2/gone"] {
        bucket.put(&Path::from(format!("zürich/~a/{name}")), "old".into()).await.unwrap();
    }
    let store = under(bucket.clone(), "zürich//~a/").unwrap();
    for name in ["1/both", "3/new"] {
        store.put(&name.into(), "newer".into()).await.unwrap();
    }
    let folders = store.list_with_delimiter(None).await.unwrap().common_prefixes;
    assert_eq!(folders, ["1", "2", "3"].map(Path::from));
    store.rename(&"2/gone".into(), &"3/moved".into()).await.unwrap();

    let (old, new) = ("z%C3%BCrich/%7Ea", "zürich/~a");
    let expected =
        [(old, "1/both"), (old, "1/old"), (new, "1/both"), (new, "3/moved"), (new, "3/new")];
    assert_eq!(names(&bucket).await, expected.map(|(prefix, name)| format!("{prefix}/{name}")));
    assert_eq!(names(&store).await, ["1/both", "1/old", "3/moved", "3/new"]);
    let listed: Vec<_> = store.list_with_offset(None, &"1".into()).try_collect().await.unwrap();
    for (file, text) in listed.iter().zip(["newer", "old", "old", "newer"]) {
        assert_eq!(file.size, text.len() as u64);
        assert_eq!(store.get(&file.location).await.unwrap().bytes().await.unwrap(), text);
    }
    assert_eq!((listed.len(), names(&under(bucket.clone(), old).unwrap()).await.len()), (4, 2));
    assert!(under(bucket, "allowed/../other").is_err());
}
