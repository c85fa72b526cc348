//! Makes a well-formed value of any type that can be decoded, from a series of choices.
//!
//! It poses as a decoder, so it needs no list of types, reaches private ones, and cannot miss a new field or variant.

use std::any::type_name;

use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess,
    Visitor, value::Error,
};

/// What is being made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    /// The innermost struct or enum, by its full path and by its name.
    pub container: (&'static str, &'static str),
    pub variant: &'static str,
    pub field: &'static str,
    /// Tells apart the places inside the field's options, tuples and collections.
    pub inside: u64,
}

impl Site {
    fn then(self, step: usize) -> Self {
        Site { inside: self.inside.wrapping_mul(37).wrapping_add(step as u64 + 1), ..self }
    }
}

pub trait Choices {
    /// A struct is about to be made.
    fn begin(&mut self, _name: &'static str) {}
    fn variant(&mut self, site: Site, names: &'static [&'static str]) -> usize;
    fn is_some(&mut self, site: Site) -> bool;
    fn length(&mut self, site: Site) -> usize;
    /// Only the lowest `bits` count.
    fn number(&mut self, site: Site, bits: u32) -> u64;
    /// For strings and for bytes.
    fn text(&mut self, site: Site) -> String;
}

pub fn generate<T: DeserializeOwned>(choices: &mut impl Choices) -> Result<T, Error> {
    T::deserialize(Generator { choices, site: Site::default() })
}

struct Generator<'a, C> {
    choices: &'a mut C,
    site: Site,
}

impl<'a, C: Choices> Generator<'a, C> {
    fn enter<T>(self, name: &'static str) -> Self {
        self.choices.begin(name);
        Generator { site: Site { container: (type_name::<T>(), name), ..Site::default() }, ..self }
    }

    fn parts(self, length: usize, fields: &'static [&'static str]) -> Parts<'a, C> {
        Parts { whole: self, fields, places: 0..length }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.choices.number(self.site, 8 * size_of::<$type>() as u32) as $type)
        }
    )*};
}

impl<'de, C: Choices> Deserializer<'de> for Generator<'_, C> {
    type Error = Error;

    numbers!(deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32);
    numbers!(deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32);
    numbers!(deserialize_u64 visit_u64 u64, deserialize_i64 visit_i64 i64);
    numbers!(deserialize_u128 visit_u128 u128, deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64);
    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        unimplemented!("no format of ours has a {}", type_name::<V::Value>())
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.choices.is_some(self.site))
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.choices.text(self.site))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.choices.text(self.site).into())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.choices.is_some(self.site) {
            true => visitor.visit_some(Generator { site: self.site.then(0), ..self }),
            false => visitor.visit_none(),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    /// It keeps its site, so that two fields of one newtype can be told apart.
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value, Error> {
        self.choices.begin(name);
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.choices.length(self.site);
        visitor.visit_seq(self.parts(length, &[]))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.choices.length(self.site);
        visitor.visit_map(self.parts(2 * length, &[]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(length, &[]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, name: &'static str, n: usize, v: V) -> Result<V::Value, Error> {
        self.enter::<V::Value>(name).deserialize_tuple(n, v)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter::<V::Value>(name).parts(fields.len(), fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut inner = self.enter::<V::Value>(name);
        let index = inner.choices.variant(inner.site, variants);
        inner.site.variant = variants[index];
        visitor.visit_enum(Variant { inner, index })
    }
}

/// The fields of a struct, or the items of a tuple or a collection.
struct Parts<'a, C> {
    whole: Generator<'a, C>,
    fields: &'static [&'static str],
    places: std::ops::Range<usize>,
}

impl<'de, C: Choices> SeqAccess<'de> for Parts<'_, C> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(place) = self.places.next() else { return Ok(None) };
        let site =
            self.fields.get(place).map_or(self.whole.site.then(place), |field| Site { field, ..self.whole.site });
        seed.deserialize(Generator { choices: self.whole.choices, site }).map(Some)
    }
}

impl<'de, C: Choices> MapAccess<'de> for Parts<'_, C> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("every key has a value"))
    }
}

struct Variant<'a, C> {
    inner: Generator<'a, C>,
    index: usize,
}

impl<'de, 'a, C: Choices> EnumAccess<'de> for Variant<'a, C> {
    type Error = Error;
    type Variant = Generator<'a, C>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.index as u32))?, self.inner))
    }
}

impl<'de, C: Choices> VariantAccess<'de> for Generator<'_, C> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields.len(), fields))
    }
}
