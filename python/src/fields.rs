//! Structs that Python passes as dictionaries.
//!
//! PyO3 can derive their conversion, but it then sets up a global for each field's name on first use.
//! That is not [safe from forks](crate::call::prepare_for_forks).

/// Defines a struct that is read from a dictionary with a key for each field.
macro_rules! from_dictionary {
    ($(#[$about:meta])* $shown:vis struct $name:ident {
        $($(#[$about_field:meta])* $field_shown:vis $field:ident: $kind:ty,)*
    }) => {
        $(#[$about])*
        $shown struct $name {
            $($(#[$about_field])* $field_shown $field: $kind,)*
        }

        impl<'py> FromPyObject<'_, 'py> for $name {
            type Error = PyErr;

            fn extract(fields: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
                Ok(Self { $($field: fields.get_item(stringify!($field))?.extract()?,)* })
            }
        }
    };
}

pub(crate) use from_dictionary;
