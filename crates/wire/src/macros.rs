//! The macros that give tags to a type's fields. A field or variant without a tag does not compile.

/// Encodes structs as messages: `message! { Pin { 1: name, 2: epoch } Entry<C> { 1: commands } }`.
///
/// Fields after a semicolon are not encoded, and are read as their defaults: `Keys { 1: sealed; open }`.
/// A generic type may have further bounds: `Set<T> where [T: Ord] { 1: items }`.
#[macro_export]
macro_rules! message {
    ($(
        $name:ident $(<$($param:ident),+>)? $(where [$($bound:tt)*])?
        { $($tag:literal: $field:ident),* $(,)? $(; $($skipped:ident),+)? }
    )+) => {$(
        impl $(<$($param: $crate::Wire),+>)? $crate::Wire for $name $(<$($param),+>)?
        $(where $($bound)*)? {
            fn put(&self, _out: &mut Vec<u8>) {
                $($crate::Wire::put_field(&self.$field, $tag, _out);)*
            }

            fn take(bytes: &[u8]) -> ::core::result::Result<Self, $crate::Malformed> {
                $crate::take_fields!(bytes, $($tag: $field),*);
                Ok(Self { $($field,)* $($($skipped: Default::default()),+)? })
            }
        }
    )+};
}

/// Encodes enums, each as a message with a `oneof`:
/// `oneof! { Command { 1: Upgrade, 2: Settle(1: commit, 2: listing), 3: Unpin { 1: name } } }`.
#[macro_export]
macro_rules! oneof {
    ($(
        $name:ident $(<$($param:ident),+>)? $(where [$($bound:tt)*])? {$(
            $tag:literal: $variant:ident
            $(($($place_tag:literal: $place:ident),+))?
            $({ $($field_tag:literal: $field:ident),+ $(,)? })?
        ),+ $(,)?}
    )+) => {$(
        impl $(<$($param: $crate::Wire),+>)? $crate::Wire for $name $(<$($param),+>)?
        $(where $($bound)*)? {
            fn put(&self, out: &mut Vec<u8>) {
                match self {$(
                    Self::$variant $(($($place),+))? $({ $($field),+ })? => {
                        $crate::put_nested($tag, out, |_out| {
                            $($($crate::Wire::put_field($place, $place_tag, _out);)+)?
                            $($($crate::Wire::put_field($field, $field_tag, _out);)+)?
                        });
                    }
                )+}
            }

            fn take(bytes: &[u8]) -> ::core::result::Result<Self, $crate::Malformed> {
                let (mut fields, mut found) = ($crate::Fields(bytes), None);
                while let Some(next) = fields.read()? {
                    #[deny(unreachable_patterns)]
                    match next.tag {
                        $($tag => {
                            next.require($crate::WireType::LengthDelimited)?;
                            $crate::take_fields!(
                                next.bytes, $($($place_tag: $place),+)? $($($field_tag: $field),+)?
                            );
                            found = Some(Self::$variant $(($($place),+))? $({ $($field),+ })?);
                        })+
                        _ => {}
                    }
                }
                let unknown = concat!("a kind of ", stringify!($name), " that this release lacks");
                found.ok_or_else(|| $crate::Malformed::new(unknown))
            }
        }
    )+};
}

/// Gives structs of one unnamed field the encoding of that field: `newtype! { Epoch(u64) }`.
#[macro_export]
macro_rules! newtype {
    ($($name:ident($inner:ty))+) => {$(
        impl $crate::Wire for $name {
            const TYPE: $crate::WireType = <$inner as $crate::Wire>::TYPE;

            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $crate::Wire::put(&self.0, out);
            }

            #[inline]
            fn take(bytes: &[u8]) -> ::core::result::Result<Self, $crate::Malformed> {
                $crate::Wire::take(bytes).map(Self)
            }

            #[inline]
            fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
                $crate::Wire::put_field(&self.0, tag, out);
            }

            #[inline]
            fn merge_field(
                so_far: &mut Option<Self>,
                field: $crate::Field<'_>,
            ) -> ::core::result::Result<(), $crate::Malformed> {
                let mut inner = so_far.take().map(|it| it.0);
                $crate::Wire::merge_field(&mut inner, field).map(|()| *so_far = inner.map(Self))
            }

            #[inline]
            fn absent() -> ::core::result::Result<Self, $crate::Malformed> {
                $crate::Wire::absent().map(Self)
            }
        }
    )+};
}

/// Reads a message's fields into new variables, or returns the error: `take_fields!(bytes, 1: a, 2: b);`.
#[macro_export]
macro_rules! take_fields {
    ($bytes:expr, $($tag:literal: $name:ident),*) => {
        $(let mut $name = None;)*
        let mut fields = $crate::Fields($bytes);
        while let Some(field) = fields.read()? {
            #[deny(unreachable_patterns)]
            match field.tag {
                $($tag => $crate::Wire::merge_field(&mut $name, field)?,)*
                _ => field.skip()?,
            }
        }
        $(let $name = $name.map_or_else($crate::Wire::absent, Ok)?;)*
    };
}
