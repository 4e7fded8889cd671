#include "fix_venue/as_of.h"

#include <cctz/time_zone.h>

#include "csv/reader.h"
#include "csv/writer.h"

namespace headroom::fix_venue {
namespace {

constexpr const char* file_name = "as_of.csv";

}  // namespace

Result<std::int64_t> read_as_of(const std::filesystem::path& folder) {
    if (std::error_code error; !std::filesystem::exists(folder / file_name, error) && !error)
        return 0;
    csv::Reader reader(folder / file_name, {{"as_of"}});
    cctz::time_point<cctz::seconds> time;
    if (reader.next() && !cctz::parse("%Y-%m-%dT%H:%M:%E*S%Ez", std::string(reader.text(0)),
                                      cctz::utc_time_zone(), &time))
        reader.fail(0, "it is no time like 2027-01-08T12:00:00-05:00");
    return reader.status().map([&] { return std::int64_t{time.time_since_epoch().count()}; });
}

Result<> write_as_of(const std::filesystem::path& folder, std::int64_t time_s) {
    csv::Writer writer(folder / file_name, {"as_of"});
    const cctz::time_point<cctz::seconds> time{cctz::seconds(time_s)};
    writer.text(cctz::format("%Y-%m-%dT%H:%M:%SZ", time, cctz::utc_time_zone())).end_row();
    return writer.finish();
}

std::int64_t when_written(const std::filesystem::path& folder) {
    std::error_code error;
    const auto positions = csv::find_table(folder, "positions");
    if (!positions || std::filesystem::exists(folder / file_name, error)) return 0;
    const auto time = std::filesystem::last_write_time(*positions, error);
    return error
               ? 0
               : std::chrono::file_clock::to_sys(time).time_since_epoch() / std::chrono::seconds(1);
}

}  // namespace headroom::fix_venue
