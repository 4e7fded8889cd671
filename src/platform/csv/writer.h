// Writes a table that spreadsheets and Reader both read back as it was meant.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "headroom/types.h"

namespace headroom::csv {

class Writer {
public:
    // A name that ends in .zst is compressed. A failure to open shows in finish().
    Writer(const std::filesystem::path& file, const std::vector<std::string_view>& header);
    ~Writer();

    // Quoted if need be. Text that a spreadsheet would run as a formula gets a leading apostrophe.
    Writer& text(std::string_view value);
    Writer& integer(std::int64_t value);
    Writer& micros(std::int64_t millionths);
    Writer& price(Price value);
    // The shortest digits that read back as the same number.
    Writer& number(double value);
    Writer& blank();
    void end_row();

    // The file is complete only if this succeeds.
    [[nodiscard]] Result<> finish();

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace headroom::csv
