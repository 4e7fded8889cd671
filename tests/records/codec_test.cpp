#include "records/codec.h"

#include <gtest/gtest.h>

namespace headroom::records {
namespace {

constexpr Incarnation ours{0xfedc'ba98'7654'3210};

std::vector<Record> samples() {
    const Record approval{.token = {ours, 41, Money{12'000'000}},
                          .sequence = 9,
                          .account = AccountId{11'999},
                          .instrument = InstrumentId{5'000},
                          .quantity = 300,
                          .price = Price{100'250'000},
                          .charge = Money{3'600'000'000},
                          .wall_us = 1'800'000'000'000'000};
    Record salvaged_amend = approval;
    salvaged_amend.token = {Incarnation{5}, 7, Money{1}};
    salvaged_amend.side = Side::sell;
    salvaged_amend.connection = 3;
    salvaged_amend.replaces = 2;
    Record denial = approval;
    denial.kind = Kind::denial;
    denial.reason = Reason::invalid_order;
    denial.quantity = INT64_MIN;
    denial.price = market_price;
    denial.is_market = true;
    return {approval,
            salvaged_amend,
            denial,
            {.kind = Kind::report, .token = {ours, 41}, .quantity = 5, .price = Price{-3}},
            {.kind = Kind::report, .report = ReportKind::amend_rejected, .token = {ours, 40}},
            {.kind = Kind::voided, .token = {ours, 39}}};
}

Buffer entry_of(const std::vector<Record>& all) {
    EntryWriter writer;
    writer.begin(ours);
    for (const Record& record : all) writer.add(record);
    const Bytes bytes = writer.finish(99);
    return {bytes.begin(), bytes.end()};
}

TEST(Codec, EveryKindOfRecordComesBackTheSame) {
    const Buffer entry = entry_of(samples());
    EXPECT_EQ(read_header(entry)->last_serial, 99U);
    EXPECT_EQ(read_entry(entry).value(), samples());
}

TEST(Codec, NumbersOfEveryLengthTakeSevenBitsToAByte) {
    const auto fill_of = [](Quantity quantity) {
        return Record{.kind = Kind::report, .token = {ours}, .quantity = quantity};
    };
    const std::size_t shortest = entry_of({fill_of(0)}).size();
    for (std::size_t bits = 0; bits < 63; ++bits) {
        for (const Quantity quantity : {(Quantity{1} << bits) - 1, -(Quantity{1} << bits)}) {
            const Buffer entry = entry_of({fill_of(quantity)});
            EXPECT_EQ(entry.size(), shortest + bits / 7) << quantity;
            EXPECT_EQ(read_entry(entry).value(), std::vector{fill_of(quantity)});
        }
    }
}

TEST(Codec, ACutOrNewerEntryIsRefused) {
    Buffer entry = entry_of(samples());
    EXPECT_FALSE(read_entry(Bytes(entry).first(entry.size() - 1)));
    entry[0] = 6;
    EXPECT_NE(read_entry(entry).error().find("format 6"), std::string::npos);
}

TEST(Codec, AShortMarkStaysWithItsOwnRecord) {
    std::vector<Record> all = samples();
    all[1].short_sale = ShortSale::short_sale;
    all[2].short_sale = ShortSale::exempt;
    EXPECT_EQ(read_entry(entry_of(all)).value(), all);
}

TEST(Codec, ABlockerStaysWithItsDenial) {
    std::vector<Record> all = samples();
    std::ranges::find(all, Kind::denial, &Record::kind)->blocker = {Control::value_max, Scope{3},
                                                                    UINT32_MAX, INT64_MIN};
    EXPECT_EQ(read_entry(entry_of(all)).value(), all);
}

TEST(Codec, AHandlingStaysWithItsOwnRecord) {
    std::vector<Record> all = samples();
    all[0].market = all[0].price;
    const std::size_t plain_size = entry_of(all).size();
    all[0].handling.time_in_force = TimeInForce::immediate_or_cancel;
    EXPECT_EQ(entry_of(all).size(), plain_size + 6);
    all[2].short_sale = ShortSale::exempt;
    all[2].venue = 255;
    all[2].handling = {.stop_price = Price{-1},
                       .display_quantity = INT32_MIN,
                       .time_in_force = TimeInForce{255},
                       .post_only = true,
                       .legs_before = 7,
                       .legs_after = 5,
                       .cancel_on_disconnect = true};
    EXPECT_EQ(read_entry(entry_of(all)).value(), all);
}

TEST(Codec, TheTrailStaysWithItsOwnRecord) {
    std::vector<Record> all = samples();
    all[0].market = Price{100'000'000};
    all[0].labels = std::string(600, 'x');
    all[0].handling = {.time_in_force = TimeInForce::good_till_date, .last_day = 32'767};
    all[2].market = Price{-5};
    all.push_back({.kind = Kind::cancel_request,
                   .token = {ours},
                   .account = AccountId{4},
                   .instrument = any_instrument,
                   .labels = {"a\0b", 3}});
    all.push_back({.kind = Kind::report,
                   .report = ReportKind::cancelled,
                   .token = {ours, 41},
                   .cause = CancelCause::mass_request,
                   .asker = 1023});
    all.push_back({.kind = Kind::report, .report = ReportKind::cancelled, .token = {ours, 42}});
    EXPECT_EQ(read_entry(entry_of(all)).value(), all);
    const std::vector<Record> corrected{
        {.kind = Kind::report, .report = ReportKind::corrected, .quantity = 3, .price = Price{7}}};
    EXPECT_EQ(read_entry(entry_of(corrected)).value(), corrected);
    const Buffer labelled = entry_of({all[0]});
    EXPECT_FALSE(read_entry(Bytes(labelled).first(labelled.size() - 1)));
}

TEST(Codec, ACancelOfVersion2HasNoKnownCause) {
    Buffer entry = entry_of({{.kind = Kind::report, .report = ReportKind::cancelled}});
    entry[0] = 2;
    EXPECT_EQ(read_entry(entry)->front().cause, CancelCause::unrecorded);
}

TEST(Codec, AnEntryOfVersion1IsReadWhole) {
    const Buffer entry{1,   0,   0,   0,   0,   0,   0,   0,   16,  50,  84,  118, 152, 186, 220,
                       254, 99,  0,   0,   0,   0,   0,   0,   0,   0,   82,  18,  128, 128, 196,
                       137, 229, 197, 178, 6,   190, 187, 1,   144, 78,  216, 4,   160, 198, 205,
                       95,  128, 236, 184, 11,  244, 10,  67,  6,   0,   0,   190, 187, 1,   144,
                       78,  216, 4,   160, 198, 205, 95,  2,   9,   128, 144, 157, 233, 26,  233,
                       223, 183, 222, 154, 241, 217, 162, 163, 2,   68,  0,   0,   0,   190, 187,
                       1,   144, 78,  255, 255, 255, 255, 255, 255, 255, 255, 255, 1,   255, 255,
                       255, 255, 255, 255, 255, 255, 255, 1,   128, 236, 184, 11,  6,   128, 144,
                       157, 233, 26,  3,   0,   10,  5,   19,  1,   2,   3};
    EXPECT_EQ(read_entry(entry).value(), samples());
}

}  // namespace
}  // namespace headroom::records
