// The codec's quick ways, against plain ones.
#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "client/names.h"
#include "fix_codec/framing.h"
#include "fix_codec/writer.h"

namespace headroom::fix {
namespace {

TEST(FixCodec, OneFramerReadsBackWhateverOneBodyWrites) {
    std::mt19937_64 random(1);
    Body body;
    Framer framer;
    for (int round = 0; round < 1000; ++round) {
        std::map<int, std::string> firsts;
        body.clear();
        for (std::size_t count = random() % (round % 50 == 0 ? 100 : 20); count > 0; --count) {
            const int tag = 700 + int(random() % 40) * int(1 + random() % 600);
            const auto number = static_cast<std::int64_t>(random()) >> random() % 64;
            const std::string text(1 + random() % 30, char(2 + random() % 254));
            const bool is_text = random() % 2 == 0;
            is_text ? body.add(tag, text) : body.add(tag, number);
            firsts.emplace(tag, is_text ? text : std::to_string(number));
        }
        std::string text;
        put_message(text, {"A", "B", round, "now"}, "D", body.text());
        const std::uint8_t sum = std::accumulate(text.begin(), text.end() - 7, 0);
        std::string_view in = text;
        const Incoming* message = framer.take(in).message;
        ASSERT_NE(message, nullptr);
        EXPECT_EQ(std::stoi(message->field(10)), sum);
        firsts.emplace(700 + round, "");
        for (const auto& [tag, value] : firsts) ASSERT_EQ(message->field(tag), value) << tag;
    }
    EXPECT_EQ(body.clear().add(-1'000'000'000, UINT64_MAX).text(),
              "-1000000000=18446744073709551615\001");
}

// The sequence numbers that a framer finds if it is given a byte at a time, with "?" for garbage.
std::string read_slowly(const std::string& stream, std::size_t body_max) {
    Framer framer(body_max);
    std::string numbers;
    std::string_view in = std::string_view(stream).substr(0, 0);
    for (std::size_t count = 0; count < stream.size(); ++count) {
        in = {in.data(), in.size() + 1};
        for (Framer::Cut cut = framer.take(in); cut.complete; cut = framer.take(in))
            numbers += cut.message != nullptr ? cut.message->field(34) : "?";
    }
    return numbers;
}

TEST(FixCodec, AGarbledLengthOfAnySizeHoldsUpNoLaterMessageAndAQuotedEndIsNoEnd) {
    std::string first;
    put_message(first, {"A", "B", 1, "now"}, "0", "");
    const std::string quote = first + first + std::string(body_bytes_max, 'x');
    std::string rest;
    put_message(rest, {"A", "B", 2, "now"}, "B",
                "95=" + std::to_string(quote.size()) + "\00196=" + quote + "\001");
    put_message(rest, {"A", "B", 3, "now"}, "0", "");
    for (const char* length : {"4097", "50000", "9999999999"}) {
        std::string stream = "8=FIX.4.4\0019=";
        stream.append(length).append(first, first.find("\00135=")).append(rest);
        EXPECT_EQ(read_slowly(stream, body_bytes_max), "?23") << length;
        EXPECT_EQ(read_slowly(stream, 1 << 20), "?23") << length;
    }
}

TEST(FixCodec, AShortNumberIsReadAsALongOneIs) {
    for (const std::string text :
         {"0", "7.", "99.5", "1.000001", "1.0000001", "1.2.3", "1e3", "999999999999"}) {
        EXPECT_EQ(client::parse_decimal(text), client::parse_decimal("0000000000000" + text))
            << text;
    }
}

}  // namespace
}  // namespace headroom::fix
