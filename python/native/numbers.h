// Between Python's numbers and the C interface's. Nothing is ever wrapped or rounded.
#pragma once

#include <array>
#include <charconv>
#include <optional>
#include <utility>

#include "headroom/types.h"
#include "objects.h"

namespace headroom::python {

[[noreturn]] inline void refuse(const char* name, py::handle value, const char* cause) {
    throw py::value_error(std::string(py::str("{} {} {}").format(name, value, cause)));
}

template <class Integer>
std::optional<Integer> if_it_fits(py::handle number) {
    const py::object index = owned(PyNumber_Index(number.ptr()));
    const auto wide = [&] {
        if constexpr (std::is_signed_v<Integer>)
            return PyLong_AsLongLong(index.ptr());
        else
            return PyLong_AsUnsignedLongLong(index.ptr());
    }();
    if (PyErr_Occurred() == nullptr && std::in_range<Integer>(wide)) return wide;
    PyErr_Clear();
    return std::nullopt;
}

template <class Integer>
Integer whole(py::handle number, const char* name) {
    const auto value = if_it_fits<Integer>(number);
    if (!value) refuse(name, number, "is out of range");
    return *value;
}

inline std::int64_t nanoseconds_in(double seconds) {
    return whole<std::int64_t>(owned(PyLong_FromDouble(seconds * 1e9)), "duration");
}

class Decimals {
public:
    [[nodiscard]] std::int64_t money_in(py::handle amount, const char* name) const {
        return millionths_in(amount, ratio_of(amount, name), name);
    }
    [[nodiscard]] std::int64_t price_in(py::handle price, const char* name) const {
        const Ratio ratio = ratio_of(price, name);
        if ((ratio.below == 128 || ratio.below == 256) && ratio.above / million / million == 0) {
            const Price nearest = price_of_256ths(ratio.above * (256 / ratio.below));
            if (as_256ths(nearest)) return nearest.micros;
        }
        if (million % ratio.below != 0 && billion % ratio.below == 0 &&
            ratio.above / ratio.below == 0)
            return price_of_billionths(ratio.above * (billion / ratio.below)).micros;
        const std::int64_t micros = millionths_in(price, ratio, name);
        if (Price{micros}.is_fine()) refuse(name, price, "is out of range");
        return micros;
    }

    [[nodiscard]] py::object of_money(std::int64_t micros) const {
        auto& [amount, made] = recent_[static_cast<std::uint64_t>(micros) % recent_.size()];
        if (!made || amount != micros) made = scaled(micros, "e-6");
        amount = micros;
        return made;
    }
    [[nodiscard]] py::object of_price(std::int64_t micros) const {
        if (Price{micros}.is_fine()) return scaled(Price{micros}.billionths(), "e-9");
        const auto count = as_256ths(Price{micros});
        return count ? scaled(*count * (100 * million / 256), "e-8") : of_money(micros);
    }

private:
    static constexpr std::int64_t million = 1'000'000;
    static constexpr std::int64_t billion = 1000 * million;

    struct Ratio {
        std::int64_t above;
        std::int64_t below;
    };

    [[nodiscard]] Ratio ratio_of(py::handle amount, const char* name) const {
        if (PyFloat_Check(amount.ptr())) {
            throw py::type_error(name +
                                 std::string(" must be a Decimal, because a float is not exact"));
        }
        PyObject* result = PyObject_CallMethodNoArgs(amount.ptr(), as_integer_ratio_.ptr());
        if (result == nullptr && PyErr_ExceptionMatches(PyExc_AttributeError) == 0) {
            PyErr_Clear();
            refuse(name, amount, "is not a number");
        }
        const py::tuple parts = owned(result);
        const auto above = if_it_fits<std::int64_t>(parts[0]);
        const auto below = if_it_fits<std::int64_t>(parts[1]);
        if (!below) refuse(name, amount, "has more than six decimals");
        return {above.value_or(INT64_MIN), *below};
    }

    // The least number stands for a market order.
    static std::int64_t millionths_in(py::handle amount, Ratio ratio, const char* name) {
        if (million % ratio.below != 0) refuse(name, amount, "has more than six decimals");
        std::int64_t micros = 0;
        if (__builtin_mul_overflow(ratio.above, million / ratio.below, &micros) ||
            micros == INT64_MIN) {
            refuse(name, amount, "is out of range");
        }
        return micros;
    }

    // Made from text, so that the caller's decimal context can't round it.
    [[nodiscard]] py::object scaled(std::int64_t units, std::string_view exponent) const {
        std::array<char, 32> text;
        char* end = std::to_chars(text.begin(), text.end() - exponent.size(), units).ptr;
        end += exponent.copy(end, exponent.size());
        const py::str digits(text.data(), end - text.data());
        return owned(PyObject_CallOneArg(type_.ptr(), digits.ptr()));
    }

    py::object type_ = py::module_::import("decimal").attr("Decimal");
    py::object as_integer_ratio_ = interned("as_integer_ratio");
    // Making one takes longer than a check, and prices recur. A prime spreads round amounts.
    mutable std::array<std::pair<std::int64_t, py::object>, 4093> recent_;
};

}  // namespace headroom::python
