#include "fix_codec/dictionary.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/parse.h"
#include "fix_codec/framing.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

constexpr int standard_tag_max = 956;

// The body is zero, as g++ 12 loses other defaults when it builds the table at compile time.
enum class Part : std::int8_t { header = -1, body, trailer };
enum class Format : std::uint8_t { text, number, sequence, decimal, timestamp };

// What is known of one standard tag.
struct Definition {
    Part part = Part::body;
    Format format = Format::text;
    bool single = false;       // It is in none of a request's repeating groups.
    int data_tag = 0;          // It is the length of this field.
    int first_member = 0;      // It counts the entries of a group, which each begin with this.
    std::string_view letters;  // If not empty, its value is one of these.
};

constexpr auto definitions = [] {
    std::array<Definition, standard_tag_max + 1> all{};
    for (const int tag : {8,   9,   34,  35,  43,  49,  50,  52,  56,  57,  90,  91,  97, 115,
                          116, 122, 128, 129, 142, 143, 144, 145, 212, 213, 347, 369, 627}) {
        all[tag] = {.part = Part::header, .single = true};
    }
    for (const int tag : {628, 629, 630}) all[tag].part = Part::header;
    for (const int tag : {10, 89, 93}) all[tag] = {.part = Part::trailer, .single = true};
    for (const int tag : {1,  7,  11, 16, 21, 36,  37,  38,  40,  41,  44,  45,  54,  55,  58,
                          59, 60, 63, 77, 98, 108, 110, 112, 114, 123, 141, 167, 423, 464, 554}) {
        all[tag].single = true;
    }
    for (const int tag : {18, 99, 111, 200, 201, 202, 461, 530, 541}) all[tag].single = true;
    for (const int tag : {15, 22, 48, 100, 126, 207, 432}) all[tag].single = true;
    for (const int tag : {98, 108}) all[tag].format = Format::number;
    for (const int tag : {7, 16, 34, 36, 45, 369}) all[tag].format = Format::sequence;
    for (const int tag : {38, 44, 99, 110, 111, 152, 202}) all[tag].format = Format::decimal;
    for (const int tag : {52, 60, 122, 126, 168, 586}) all[tag].format = Format::timestamp;
    for (const int tag : {43, 97, 114, 123, 141, 377, 464}) all[tag].letters = "YN";
    all[tag::handl_inst].letters = "123";
    all[tag::ord_type].letters = "12346789DEGIJKLMP";
    all[tag::side].letters = "123456789ABCDEFG";
    all[tag::time_in_force].letters = "01234567";
    all[tag::position_effect].letters = "OCRF";
    all[tag::put_or_call].letters = "01";
    all[tag::mass_cancel_request_type].letters = "1234567";
    for (const int tag :
         {90, 95, 212, 348, 350, 352, 354, 356, 358, 360, 362, 364, 445, 618, 621}) {
        all[tag].data_tag = tag + 1;
    }
    all[93].data_tag = 89;
    for (const auto& [count, first] : {std::pair{78, 79},
                                       {232, 233},
                                       {384, 372},
                                       {386, 336},
                                       {453, 448},
                                       {454, 455},
                                       {555, 600},
                                       {627, 628},
                                       {711, 311},
                                       {802, 523},
                                       {864, 865}}) {
        all[count].format = Format::number;
        all[count].first_member = first;
    }
    return all;
}();

// FIX 4.4's values of SecurityType, each between spaces.
constexpr std::string_view security_types =
    " ABS AMENDED AN BA BN BOX BRADY BRIDGE BUYSELL CB CD CL CMBS CMO COFO COFP CORP CP CPP CS "
    "DEFLTED DINP DN DUAL EUCD EUCORP EUCP EUSOV EUSUPRA FAC FADN FOR FORWARD FUT GO IET LOFC "
    "LQN MATURED MBS MF MIO MLEG MPO MPP MPT MT MTN NONE ONITE OPT PEF PFAND PN PS PZFJ RAN "
    "REPLACD REPO RETIRED REV RVLV RVLVTRM SECLOAN SECPLEDGE SPCLA SPCLO SPCLT STN STRUCT SUPRA "
    "SWING TAN TAXA TBA TBILL TBOND TCAL TD TECP TERM TINT TIPS TNOTE TPRN TRAN UST USTB VRDN "
    "WAR WITHDRN XCN XLINKD YANK YCD ";

const Definition& definition_of(int tag) {
    return definitions[tag > 0 && tag <= standard_tag_max ? tag : 0];
}

struct Grammar {
    std::vector<int> required;
    std::vector<int> optional;  // Listed only for the session's own types.
};

// FIX also requires TransactTime of a request, and the order's terms of a cancel. They tell the
// gateway nothing, so it does without.
const Grammar* grammar_of(std::string_view type) {
    static const std::map<char, Grammar> grammars{
        {'0', {{}, {112}}},
        {'1', {{112}, {}}},
        {'2', {{7, 16}, {}}},
        {'3', {{45}, {58, 354, 355, 371, 372, 373}}},
        {'4', {{36}, {123}}},
        {'5', {{}, {58, 354, 355}}},
        {'A', {{108}, {95, 96, 98, 141, 372, 383, 384, 385, 464, 553, 554, 789}}},
        {'D', {{11, 55, 54, 40}, {}}},
        {'F', {{11, 41}, {}}},
        {'G', {{11, 41, 55, 54, 40}, {}}},
        {'H', {{11}, {}}},
        {'q', {{11, 530}, {}}}};
    static const Grammar multileg{{11, 54, 40, 555}, {}};
    static const Grammar multileg_replace{{11, 41}, {}};
    if (type == "AB" || type == "AC") return type == "AB" ? &multileg : &multileg_replace;
    const auto found = type.size() == 1 ? grammars.find(type[0]) : grammars.end();
    return found == grammars.end() ? nullptr : &found->second;
}

// FIX 4.4's types are the digits, the letters but I, O and U, and AA to BH. U begins a private one.
bool is_type(std::string_view type) {
    if (type.starts_with('U')) return true;
    if (type.size() == 2) return type >= "AA" && type <= "BH" && type[1] >= 'A' && type[1] <= 'Z';
    return type.size() == 1 && type != "I" && type != "O" &&
           std::isalnum(static_cast<unsigned char>(type[0])) != 0;
}

bool is_among(std::string_view value, std::string_view letters) {
    return value.size() == 1 && std::ranges::find(letters, value[0]) != letters.end();
}

bool has_format(std::string_view value, Format format) {
    switch (format) {
        case Format::text:
            return true;
        case Format::number:
            return parse_number<int>(value).value_or(-1) >= 0;
        case Format::sequence:
            return parse_number<Sequence>(value).value_or(-1) >= 0;
        case Format::decimal:
            return is_decimal(value);
        case Format::timestamp:
            return parse_timestamp(value).has_value();
    }
    return false;
}

bool is_listed(const Field& field, const Definition& definition) {
    if (!definition.letters.empty()) return is_among(field.value, definition.letters);
    return field.tag != tag::security_type ||
           security_types.find(" " + field.value + " ") != std::string_view::npos;
}

using Place = std::vector<Field>::const_iterator;

bool is_miscounted(Place count, Place end) {
    const int first_member = definition_of(count->tag).first_member;
    const auto next = std::ranges::find(count + 1, end, count->tag, &Field::tag);
    return std::ranges::count(count, next, first_member, &Field::tag) !=
           parse_number<int>(count->value);
}

// The body of a type that the gateway doesn't take is not looked into.
std::optional<Flaw> find_flawed_field(const Incoming& message, bool with_body) {
    Part part = Part::header;
    for (auto at = message.fields.begin(); at != message.fields.end(); ++at) {
        const Definition& definition = definition_of(at->tag);
        if (definition.part < part) return Flaw{Defect::misplaced_tag, at->tag};
        part = definition.part;
        if (part == Part::body && !with_body) continue;
        if (at->tag <= 0) return Flaw{Defect::invalid_tag, at->tag};
        if (at->value.empty()) return Flaw{Defect::no_value, at->tag};
        if (definition.format != Format::text && !has_format(at->value, definition.format))
            return Flaw{Defect::wrong_format, at->tag};
        if (!is_listed(*at, definition)) return Flaw{Defect::wrong_value, at->tag};
        const bool is_single =
            definition.single || (at->tag >= tag::venue_data && at->tag <= tag::wants_room);
        if (is_single && &message.field(at->tag) != &at->value)
            return Flaw{Defect::repeated_tag, at->tag};
        if (definition.first_member != 0 && is_miscounted(at, message.fields.end()))
            return Flaw{Defect::group_count, at->tag};
    }
    return std::nullopt;
}

std::optional<Flaw> find_stray_field(const Incoming& message, const Grammar& grammar) {
    for (const Field& field : message.fields) {
        if (definition_of(field.tag).part != Part::body) continue;
        if (std::ranges::count(grammar.required, field.tag) != 0) continue;
        if (std::ranges::count(grammar.optional, field.tag) != 0) continue;
        return Flaw{
            field.tag > standard_tag_max ? Defect::invalid_tag : Defect::tag_of_another_type,
            field.tag};
    }
    return std::nullopt;
}

}  // namespace

std::string Flaw::text() const {
    static const std::map<Defect, std::string> words{
        {Defect::invalid_tag, "Invalid tag number"},
        {Defect::missing_tag, "Required tag missing"},
        {Defect::tag_of_another_type, "Tag not defined for this message type"},
        {Defect::no_value, "Tag specified without a value"},
        {Defect::wrong_value, "Value is incorrect (out of range) for this tag"},
        {Defect::wrong_format, "Incorrect data format for value"},
        {Defect::comp_id, "CompID problem"},
        {Defect::sending_time, "SendingTime accuracy problem"},
        {Defect::invalid_type, "Invalid MsgType"},
        {Defect::repeated_tag, "Tag appears more than once"},
        {Defect::misplaced_tag, "Tag specified out of required order"},
        {Defect::group_count, "Incorrect NumInGroup count for repeating group"},
        {Defect::other, "Other"}};
    return detail.empty() ? words.at(defect) : detail;
}

std::optional<Flaw> find_flaw(const Incoming& message) {
    if (message.oversized) {
        return Flaw{Defect::wrong_value, tag::body_length,
                    fmt::format("BodyLength(9) may be at most {}", body_bytes_max)};
    }
    const std::string& type = message.field(tag::msg_type);
    if (!is_type(type)) return Flaw{Defect::invalid_type};
    const Grammar* grammar = grammar_of(type);
    if (auto flaw = find_flawed_field(message, grammar != nullptr)) return flaw;
    for (const int tag : {tag::sender_comp_id, tag::target_comp_id, tag::sending_time}) {
        if (message.field(tag).empty()) return Flaw{Defect::missing_tag, tag};
    }
    if (grammar == nullptr) return std::nullopt;
    for (const int tag : grammar->required) {
        if (message.field(tag).empty()) return Flaw{Defect::missing_tag, tag};
    }
    return is_session_type(type) ? find_stray_field(message, *grammar) : std::nullopt;
}

bool is_decimal(std::string_view text) {
    if (text.starts_with('-')) text.remove_prefix(1);
    const auto digits =
        std::ranges::count_if(text, [](char each) { return each >= '0' && each <= '9'; });
    return digits > 0 && digits + int(text.find('.') != std::string_view::npos) == std::ssize(text);
}

bool is_header_tag(int tag) { return definition_of(tag).part == Part::header; }
bool is_trailer_tag(int tag) { return definition_of(tag).part == Part::trailer; }

bool is_session_type(std::string_view type) {
    return type.size() == 1 && (type[0] == 'A' || (type[0] >= '0' && type[0] <= '5'));
}

bool is_side(std::string_view value) { return is_among(value, definitions[tag::side].letters); }

std::optional<int> data_tag_after(int tag) {
    const int data_tag = definition_of(tag).data_tag;
    return data_tag == 0 ? std::nullopt : std::optional(data_tag);
}

}  // namespace headroom::fix
