#include "standalone/first_holders.h"

#include <sstream>

#include "base/units.h"
#include "config/files.h"
#include "runtime/log.h"

namespace headroom::standalone {

FirstHolders::FirstHolders(std::filesystem::path file, ByRow& known)
    : file_(std::move(file)), saved_(config::read_file(file_).value_or("")) {
    std::istringstream lines(saved_);
    std::uint64_t row = 0;
    for (std::uint32_t id = 0; lines >> row >> id;) known[row] = InstrumentId{id};
}

void FirstHolders::save(const ByRow& known) {
    std::string text;
    for (const auto& [row, id] : known)
        fmt::format_to(std::back_inserter(text), "{} {}\n", row, raw(id));
    if (text == saved_) return;
    saved_ = std::move(text);
    saving_ = std::async(
        std::launch::async, [this, text = saved_, earlier = std::move(saving_)]() mutable {
            if (earlier.valid()) earlier.get();
            const auto saved = config::create_folder(file_.parent_path()).and_then([&] {
                return config::replace_file(file_, text, config::Readers::owner);
            });
            if (saved) return;
            runtime::Log("clients").write(
                Severity::alert,
                saved.error() + "; edit listings.csv after any rename of an instrument");
        });
}

}  // namespace headroom::standalone
