// Owns something of the C interface until it is closed.
#pragma once

#include <array>
#include <memory>

#include "objects.h"

namespace headroom::python {

template <class Thing, void (*close_thing)(Thing*)>
class Handle {
public:
    // `open` is given a buffer for the cause of a failure, and its size.
    template <class Open>
    Handle(const char* name, const Open& open) : name_(name) {
        std::array<char, 1024> error{};
        {
            const py::gil_scoped_release others_run;
            thing_.reset(open(error.data(), error.size()));
        }
        if (!thing_) fail(error.data());
    }

    [[nodiscard]] Thing* get() const {
        if (!thing_) fail(name_ + std::string(" is closed"));
        return thing_.get();
    }

    void close() {
        Thing* thing = thing_.release();
        const py::gil_scoped_release others_run;
        close_thing(thing);
    }

private:
    const char* name_;
    std::unique_ptr<Thing, void (*)(Thing*)> thing_{nullptr, close_thing};
};

}  // namespace headroom::python
