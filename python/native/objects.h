// Reads and makes Python objects without running any Python code.
#pragma once

#include <pybind11/pybind11.h>

#include <string>
#include <vector>

namespace headroom::python {

namespace py = pybind11;

// For a call that gives a new reference, or null with an error set.
inline py::object owned(PyObject* result) {
    if (result == nullptr) throw py::error_already_set();
    return py::reinterpret_steal<py::object>(result);
}

// Attributes are found fastest by such a name.
inline py::object interned(const char* name) { return owned(PyUnicode_InternFromString(name)); }

inline py::object field(py::handle object, py::handle name) {
    return owned(PyObject_GetAttr(object.ptr(), name.ptr()));
}

inline py::object public_type(const char* name) {
    return py::module_::import("headroom.values").attr(name);
}

// A message may quote a file's bytes.
inline py::object text_of(const std::string& message) {
    return py::bytes(message).attr("decode")("utf-8", "replace");
}

[[noreturn]] inline void fail(const std::string& cause) {
    PyErr_SetObject(public_type("HeadroomError").ptr(), text_of(cause).ptr());
    throw py::error_already_set();
}

// It lives as long as `text`. One that a zero would cut short becomes empty, which names nothing.
inline const char* name_in(py::handle text) {
    Py_ssize_t size = 0;
    const char* letters = PyUnicode_AsUTF8AndSize(text.ptr(), &size);
    if (letters == nullptr) throw py::error_already_set();
    return std::ssize(std::string_view(letters)) == size ? letters : "";
}

// Makes instances of a frozen dataclass, whose own __init__ would take longer than a check.
class Dataclass {
public:
    explicit Dataclass(const char* name) : type_(public_type(name)) {
        for (const py::handle slot : type_.attr("__slots__")) slots_.push_back(field(type_, slot));
    }

    // With every field, in their order.
    py::object operator()(std::initializer_list<py::object> values) const {
        if (values.size() != slots_.size()) fail("the extension is not this package's own");
        auto* type = reinterpret_cast<PyTypeObject*>(type_.ptr());
        py::object made = owned(type->tp_alloc(type, 0));
        auto slot = slots_.begin();
        for (const py::object& value : values) {
            PyObject* member = (slot++)->ptr();
            if (Py_TYPE(member)->tp_descr_set(member, made.ptr(), value.ptr()) != 0)
                throw py::error_already_set();
        }
        return made;
    }

private:
    py::object type_;
    std::vector<py::object> slots_;
};

// One whose values count up from zero.
class Enumeration {
public:
    explicit Enumeration(const char* name) : name_(name), members_(public_type(name)) {}

    py::object operator[](std::size_t value) const { return members_[value]; }
    [[nodiscard]] std::uint8_t value_of(py::handle member) const {
        std::uint8_t value = 0;
        for (const py::handle each : members_) {
            if (each.is(member)) return value;
            ++value;
        }
        throw py::type_error(std::string(py::repr(member)) + " is no " + name_);
    }

private:
    const char* name_;
    py::tuple members_;
};

}  // namespace headroom::python
