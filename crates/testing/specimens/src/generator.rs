//! Makes values of any type, by playing the part of a format that the type is read from.
//!
//! Wherever the type leaves a choice, the generator goes where it has not yet been: to a new variant of
//! an enum, or into an option or a list. So the first value is full, and each later one has little more than
//! what is new. Numbers are hashes of their fields' names, so a change to one field alters no other.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet},
};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor,
    value::{Error, U32Deserializer},
};

/// Values of `T` that between them have every variant of every enum in it, the names of those variants,
/// and the branches through which a type contains itself.
pub fn values<T: DeserializeOwned>() -> (Vec<T>, BTreeSet<String>, Vec<String>) {
    let (mut generator, mut values) = (Generator::default(), Vec::new());
    while generator.leads_somewhere_new(ROOT, &mut BTreeSet::new()) {
        let value = generator.enter(ROOT.into(), |generator| T::deserialize(generator));
        values.push(value.unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>())));
    }
    let is_nested = |it: &&String| generator.leads_to(it, it, &mut BTreeSet::new());
    let nested = generator.entered.keys().filter(is_nested).cloned().collect();
    (values, generator.variants, nested)
}

const ROOT: &str = "";

/// A *branch* is a variant of an enum, or the contents of one field's option or list.
#[derive(Default)]
struct Generator {
    /// Each branch that has been entered, and those that can be entered from there.
    entered: BTreeMap<String, BTreeSet<String>>,
    /// The branches that lead to the present value.
    path: Vec<String>,
    /// The type that the present value is in, and its place there.
    owner: String,
    field: String,
    /// Each as `Enum::Variant`.
    variants: BTreeSet<String>,
}

impl Generator {
    fn leads_somewhere_new<'a>(&'a self, branch: &'a str, seen: &mut BTreeSet<&'a str>) -> bool {
        let Some(next) = self.entered.get(branch) else { return true };
        seen.insert(branch) && next.iter().any(|next| self.leads_somewhere_new(next, seen))
    }

    fn leads_to<'a>(&'a self, from: &'a str, to: &str, seen: &mut BTreeSet<&'a str>) -> bool {
        let mut next = self.entered.get(from).into_iter().flatten();
        seen.insert(from) && next.any(|next| next == to || self.leads_to(next, to, seen))
    }

    /// The first of `branches` that is worth entering.
    fn choose(&mut self, branches: &[String]) -> Option<usize> {
        let here = self.path.last().expect("the root was entered");
        self.entered.get_mut(here).expect("it was entered").extend(branches.iter().cloned());
        let mut seen = self.path.iter().map(String::as_str).collect();
        branches.iter().position(|branch| self.leads_somewhere_new(branch, &mut seen))
    }

    fn enter<T>(&mut self, branch: String, make: impl FnOnce(&mut Self) -> T) -> T {
        self.entered.entry(branch.clone()).or_default();
        self.path.push(branch);
        let value = make(self);
        self.path.pop();
        value
    }

    /// Has `make` fill an option or a list if that is worth it, and otherwise leave it empty.
    fn maybe<V, T>(&mut self, make: impl FnOnce(&mut Self, bool) -> T) -> T {
        let branch = format!("{}.{}: {}", self.owner, self.field, type_name::<V>());
        match self.choose(std::slice::from_ref(&branch)) {
            Some(_) => self.enter(branch, |generator| make(generator, true)),
            None => make(self, false),
        }
    }

    /// Places without names, in the present field.
    fn places(&mut self, count: usize) -> Fields<'_> {
        let names = (0..count).map(|place| format!("{}{place}", self.field)).collect::<Vec<_>>();
        Fields { owner: self.owner.clone(), names: names.into_iter(), generator: self }
    }

    fn fields(&mut self, owner: String, names: &[&str]) -> Fields<'_> {
        let names = names.iter().map(|name| name.to_string()).collect::<Vec<_>>();
        Fields { owner, names: names.into_iter(), generator: self }
    }

    /// The field's name, unless `V` wants a hash in hex.
    fn text<V>(&self) -> String {
        let is_hash = type_name::<V>().starts_with("hex::");
        if is_hash { format!("{:064x}", self.number()) } else { self.field.clone() }
    }

    /// From 128 to 999, which takes two bytes as a varint, and so differs from a `u8`.
    fn number(&self) -> u16 {
        let hash = self.field.bytes().fold(7, |hash, byte| (hash * 31 + u32::from(byte)) % 872);
        128 + hash as u16
    }
}

macro_rules! plain {
    ($($deserialize:ident => $visit:ident($this:pat => $value:expr)),* $(,)?) => {$(
        fn $deserialize<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $this = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Generator {
    type Error = Error;

    plain! {
        deserialize_bool => visit_bool(_ => true),
        deserialize_u8 => visit_u8(it => it.number() as u8 | 0x80),
        deserialize_u16 => visit_u16(it => it.number()),
        deserialize_u32 => visit_u32(it => it.number().into()),
        deserialize_u64 => visit_u64(it => it.number().into()),
        deserialize_u128 => visit_u128(it => it.number().into()),
        deserialize_i32 => visit_i32(it => -i32::from(it.number())),
        deserialize_i64 => visit_i64(it => -i64::from(it.number())),
        deserialize_i128 => visit_i128(it => -i128::from(it.number())),
        deserialize_f32 => visit_f32(it => it.number().into()),
        deserialize_f64 => visit_f64(it => it.number().into()),
        deserialize_str => visit_str(it => &it.text::<V>()),
        deserialize_string => visit_str(it => &it.text::<V>()),
        deserialize_bytes => visit_bytes(it => &it.number().to_be_bytes()),
        deserialize_byte_buf => visit_bytes(it => &it.number().to_be_bytes()),
    }

    serde::forward_to_deserialize_any! { i8 i16 char unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("cannot make a {}", type_name::<V::Value>())))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.maybe::<V, _>(
            |it, is_full| if is_full { visitor.visit_some(it) } else { visitor.visit_none() },
        )
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.maybe::<V, _>(|it, is_full| visitor.visit_seq(it.places(is_full.into())))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.maybe::<V, _>(|it, is_full| visitor.visit_map(it.places(2 * usize::from(is_full))))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.places(length))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.places(length))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(type_name::<V::Value>().into(), fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        of: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.variants.extend(variants.iter().map(|variant| format!("{of}::{variant}")));
        let name = |variant| format!("{}::{variant}", type_name::<V::Value>());
        let branches: Vec<_> = variants.iter().map(name).collect();
        let index = self.choose(&branches).unwrap_or(0);
        (self.owner, self.field) = (branches[index].clone(), variants[index].into());
        self.enter(branches[index].clone(), |it| visitor.visit_enum(Variant(it, index as u32)))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a struct or a tuple, the items of a list, or a map's keys and values in turn.
struct Fields<'a> {
    generator: &'a mut Generator,
    owner: String,
    names: std::vec::IntoIter<String>,
}

impl<'de> de::SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(name) = self.names.next() else { return Ok(None) };
        (self.generator.owner, self.generator.field) = (self.owner.clone(), name);
        seed.deserialize(&mut *self.generator).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("each key has a value"))
    }
}

struct Variant<'a>(&'a mut Generator, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let index: U32Deserializer<Error> = self.1.into_deserializer();
        Ok((seed.deserialize(index)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.0.places(length))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.0.fields(self.0.owner.clone(), fields))
    }
}
