//! Checks that nothing above the [active format](crate::NodeFormat) is sent or stored.
//!
//! A newer format only adds variants. So every value that [`wire`](crate::wire) encodes or measures is also walked
//! by a serializer that looks at nothing else, and compares them with the list of an older format.
//!
//! Left out: what is encoded by hand.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fmt::Error,
};

use serde::{Serialize, Serializer, ser};

/// The names of each enum's variants.
pub type Variants = BTreeMap<String, BTreeSet<String>>;

thread_local! {
    static ALLOWED: RefCell<Option<Variants>> = const { RefCell::new(None) };
}

/// Has this thread panic at any other variant of these enums, until a directory leader has raised the format.
pub fn allow_only(variants: Option<Variants>) {
    ALLOWED.set(variants);
}

pub(crate) fn check_variants<T: Serialize + ?Sized>(value: &T) {
    ALLOWED.with_borrow(|allowed| {
        if let Some(allowed) = allowed.as_ref().filter(|_| !super::was_reached("format raised")) {
            value.serialize(Walk(allowed)).expect("a walk does not fail");
        }
    });
}

#[derive(Clone, Copy)]
struct Walk<'a>(&'a Variants);

impl Walk<'_> {
    /// An enum that is not listed can only be inside a variant that is not.
    fn enter(self, name: &str, variant: &str) -> Result<Self, Error> {
        let is_allowed = self.0.get(name).is_none_or(|variants| variants.contains(variant));
        assert!(is_allowed, "{name}::{variant} is above the active format");
        Ok(self)
    }
}

type Name = &'static str;

macro_rules! leaves {
    ($($method:ident($($of:ty)?))*) => {$(
        fn $method(self $(, _: $of)?) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

macro_rules! containers {
    ($($kind:ident: $method:ident($($of:ty),*))*) => {$(
        type $kind = Self;

        fn $method(self $(, _: $of)*) -> Result<Self, Error> {
            Ok(self)
        }
    )*};
}

impl Serializer for Walk<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeTupleVariant = Self;
    type SerializeStructVariant = Self;

    leaves! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_f32(f32) serialize_f64(f64) serialize_none() serialize_unit() serialize_unit_struct(Name)
    }

    containers! {
        SerializeSeq: serialize_seq(Option<usize>)
        SerializeMap: serialize_map(Option<usize>)
        SerializeTuple: serialize_tuple(usize)
        SerializeStruct: serialize_struct(Name, usize)
        SerializeTupleStruct: serialize_tuple_struct(Name, usize)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Result<(), Error> {
        self.enter(name, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.enter(name, variant)?)
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.enter(name, variant)
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.enter(name, variant)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! contents {
    ($($kind:ident { $($method:ident($($name:ty)?))* })*) => {$(
        impl ser::$kind for Walk<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<(), Error> {
                value.serialize(*self)
            })*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

contents! {
    SerializeSeq { serialize_element() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeTuple { serialize_element() }
    SerializeStruct { serialize_field(Name) }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeStructVariant { serialize_field(Name) }
}
