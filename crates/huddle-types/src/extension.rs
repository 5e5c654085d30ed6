//! Appends version-3 fields to a struct without changing the encoding of its version-2 values.
//!
//! In binary, a value with an extension is its version-2 fields, one of which holds a marker that no version-2 value
//! has, followed by the extension. In JSON, the extension is an optional field. Its attribute is
//! `#[serde(default, skip_serializing_if = "extension::is_default", with = "extension")]`.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Returns whether `value` is the default, which JSON omits.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Writes `value` in JSON, and no bytes in binary.
pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
}

/// Reads a value in JSON, and no bytes in binary.
pub fn deserialize<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    if deserializer.is_human_readable() { T::deserialize(deserializer) } else { Ok(T::default()) }
}

/// A struct with `#[serde(remote = "Self")]` whose binary encoding can end with an extension.
pub(crate) trait Extensible: Sized {
    type Extension;

    /// Returns a copy with the marker, and the extension; or `None` if the version-2 fields hold the whole value.
    fn split_extension(&self) -> Option<(Self, Self::Extension)>;

    /// Returns whether the decoded version-2 fields hold the marker.
    fn has_marker(&self) -> bool;

    /// Reverses [`Self::split_extension`].
    fn join_extension(self, extension: Self::Extension) -> Self;
}

/// Implements `Serialize` and `Deserialize` for the [`Extensible`] type `$name`.
macro_rules! define_extensible_encoding {
    ($name:ident) => {
        const _: () = {
            use serde::de::{Error, SeqAccess, Visitor};
            use serde::{Deserializer, Serializer};

            struct BorrowedBase<'a>(&'a $name);

            impl Serialize for BorrowedBase<'_> {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    $name::serialize(self.0, serializer)
                }
            }

            impl Serialize for $name {
                fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                    if serializer.is_human_readable() {
                        return $name::serialize(self, serializer);
                    }
                    match self.split_extension() {
                        Some((base, extension)) => (BorrowedBase(&base), extension).serialize(serializer),
                        None => (BorrowedBase(self),).serialize(serializer),
                    }
                }
            }

            struct Base($name);

            impl<'de> Deserialize<'de> for Base {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    $name::deserialize(deserializer).map(Self)
                }
            }

            struct PartsVisitor;

            impl<'de> Visitor<'de> for PartsVisitor {
                type Value = $name;

                fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                    formatter.write_str(stringify!($name))
                }

                fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<$name, A::Error> {
                    let Base(base) = parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
                    if !base.has_marker() {
                        return Ok(base);
                    }
                    Ok(base.join_extension(parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?))
                }
            }

            impl<'de> Deserialize<'de> for $name {
                fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                    if deserializer.is_human_readable() {
                        return $name::deserialize(deserializer);
                    }
                    deserializer.deserialize_tuple(2, PartsVisitor)
                }
            }
        };
    };
}

pub(crate) use define_extensible_encoding;

#[cfg(test)]
mod tests {
    use crate::{Genesis, GroupVersion, SecretKey, codec};

    #[test]
    fn genesis_of_each_version_decodes_inside_another_value() {
        let latest = Genesis::new(SecretKey::from_seed([1; 32]).get_public_key(), [2; 16], 3);
        let released = Genesis { version: GroupVersion::V2, ..latest.clone() };
        assert_ne!(latest.compute_group_id(), released.compute_group_id());
        assert_eq!(codec::encode(&released).last(), Some(&released.min_voters));
        let value = (latest, released, 7u8);
        assert_eq!(codec::decode(&codec::encode(&value)), Ok(value));
    }
}
