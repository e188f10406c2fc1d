//! What the JSON bodies of all signed commands have in common.

use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetTime, GatewaySet, MeshTime, Power, Signed};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The JSON form of an order and of the operator's signature over it.
pub trait OperatorRequest:
    Serialize + DeserializeOwned + Into<Signed<Self::Order>> + for<'a> From<&'a Signed<Self::Order>>
{
    type Order: Signable;
    /// Its route, relative to a gateway's URL.
    const PATH: &'static str;

    /// Returns `fleet_id` and `operator_key`.
    fn get_signer(&self) -> ([u8; 16], SignerKey);
}

/// The JSON form of an order's field of the type `T`.
pub(crate) trait JsonField<T> {
    fn from_field(field: &T) -> Self;
    fn into_field(self) -> T;
}

impl<J: JsonField<T>, T> JsonField<Vec<T>> for Vec<J> {
    fn from_field(field: &Vec<T>) -> Self {
        field.iter().map(J::from_field).collect()
    }

    fn into_field(self) -> Vec<T> {
        self.into_iter().map(J::into_field).collect()
    }
}

/// Implements [`JsonField`] with two expressions.
macro_rules! convert_field {
    ($json:ty, $field:ty, |$value:ident| $to_json:expr, $to_field:expr) => {
        impl $crate::request::JsonField<$field> for $json {
            fn from_field($value: &$field) -> Self {
                $to_json
            }

            fn into_field(self) -> $field {
                let $value = self;
                $to_field
            }
        }
    };
}
pub(crate) use convert_field;

convert_field!(bool, bool, |value| *value, value);
convert_field!(u32, u32, |value| *value, value);
convert_field!(u64, u64, |value| *value, value);
convert_field!(i64, Power, |value| value.0, Power(value));
convert_field!(u16, GatewaySet, |value| value.0, GatewaySet(value));
convert_field!(u64, FleetTime, |value| value.0, FleetTime(value));
convert_field!(u64, MeshTime, |value| value.0, MeshTime(value));

/// Defines the [`OperatorRequest`] of an order. `name: Type => field` is the JSON form of the order's `field`, and the
/// macro adds `fleet_id`, `operator_key` and `signature`. `#[serde(flatten)]` would accept unknown fields.
macro_rules! define_request {
    (
        $(#[$attribute:meta])*
        $request:ident for $order:ident at $path:literal {
            $($(#[$field_attribute:meta])* $name:ident: $json:ident $(<$item:ident>)? => $field:ident,)*
        }
        $(unsigned {
            $($(#[$unsigned_attribute:meta])* $unsigned:ident: $unsigned_json:ident $(<$unsigned_item:ident>)?,)*
        })?
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $request {
            /// The ID of the fleet, in hexadecimal.
            #[serde(with = "hex")]
            #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
            pub fleet_id: [u8; 16],
            $($(#[$field_attribute])* pub $name: $json $(<$item>)?,)*
            $($($(#[$unsigned_attribute])* pub $unsigned: $unsigned_json $(<$unsigned_item>)?,)*)?
            /// The signer's Ed25519 public key, in hexadecimal.
            #[serde(with = "hex")]
            #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
            pub operator_key: [u8; 32],
            /// The Ed25519 signature, in hexadecimal.
            #[serde(with = "hex")]
            #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
            pub signature: [u8; 64],
        }

        impl $crate::OperatorRequest for $request {
            type Order = $order;
            const PATH: &'static str = $path;

            fn get_signer(&self) -> ([u8; 16], nexbridge_types::keys::SignerKey) {
                (self.fleet_id, nexbridge_types::keys::SignerKey(self.operator_key))
            }
        }

        impl From<&nexbridge_types::Signed<$order>> for $request {
            fn from(signed: &nexbridge_types::Signed<$order>) -> Self {
                Self {
                    fleet_id: signed.value.fleet_id,
                    $($name: $crate::request::JsonField::from_field(&signed.value.$field),)*
                    $($($unsigned: Default::default(),)*)?
                    operator_key: signed.value.operator_key.0,
                    signature: signed.signature.to_bytes(),
                }
            }
        }

        impl From<$request> for nexbridge_types::Signed<$order> {
            fn from(request: $request) -> Self {
                Self {
                    value: $order {
                        fleet_id: request.fleet_id,
                        $($field: $crate::request::JsonField::into_field(request.$name),)*
                        operator_key: nexbridge_types::keys::SignerKey(request.operator_key),
                    },
                    signature: ed25519_dalek::Signature::from_bytes(&request.signature),
                }
            }
        }
    };
}
pub(crate) use define_request;
