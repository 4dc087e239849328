//! Reads job files and their JSON form.
