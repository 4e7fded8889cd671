// The named fields of an operator's request, as text.
#pragma once

#include <map>

#include "protocol/reference.h"

namespace headroom::operate {

// Takes each field once. The first error sticks, as in csv::Reader.
class Fields {
public:
    static constexpr std::int64_t one = 1'000'000;

    explicit Fields(std::map<std::string, std::string> fields) : fields_(std::move(fields)) {}

    [[nodiscard]] bool has(const std::string& name) const { return fields_.contains(name); }
    // A blank one is missing.
    std::string text(const std::string& name);
    std::int64_t micros(const std::string& name, std::int64_t max, std::int64_t min = 0);
    Price price(const std::string& name);
    std::uint32_t count(const std::string& name, std::int64_t max);
    bool flag(const std::string& name);
    AccountId account(const std::string& name, const Reference& reference);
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
