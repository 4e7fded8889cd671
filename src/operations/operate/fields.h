// The named fields of an operator's request, as text.
#pragma once

#include <map>

#include "base/trimmed.h"
#include "protocol/names.h"
#include "protocol/reference.h"

namespace headroom::operate {

// Spaces come with a name that is pasted.
using headroom::trimmed;

// Without the marks between its thousands. Only whole groups of three are taken, so that a decimal
// comma, as in 2,50 or 0,125, stays and is an error.
std::string ungrouped(const std::string& number);

// Takes each field once. The first error sticks, as in csv::Reader.
class Fields {
public:
    static constexpr std::int64_t one = 1'000'000;

    // Spaces around a value are no part of it.
    explicit Fields(std::map<std::string, std::string> fields);

    [[nodiscard]] bool has(const std::string& name) const { return fields_.contains(name); }
    // A blank one is missing.
    std::string text(const std::string& name);
    // Numbers may have their thousands set apart, as in 50,000 or 50 000.
    std::int64_t micros(const std::string& name, std::int64_t max, std::int64_t min = 0);
    Price price(const std::string& name);
    std::uint32_t count(const std::string& name, std::int64_t max);
    // Such as 1, or gateway:1.
    std::uint32_t node(const std::string& name, Role role, std::uint32_t count_max);
    // It may be negative.
    Quantity lots(const std::string& name);
    bool flag(const std::string& name);
    InstrumentId instrument(const std::string& name, const Reference& reference);
    bool take_if(const std::string& name, std::string_view word);

    void fail(const std::string& cause);
    // Fails too if a field was never taken.
    Result<> finish();

private:
    std::map<std::string, std::string> fields_;
    Result<> status_;
};

}  // namespace headroom::operate
