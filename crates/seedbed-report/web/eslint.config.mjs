import js from "@eslint/js";
import globals from "globals";

const parsesMarkup = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  js.configs.recommended,
  {
    files: ["*.js"],
    languageOptions: { sourceType: "script", globals: globals.browser },
    rules: {
      "no-restricted-properties": ["error", ...parsesMarkup.map((property) => ({ property, message: "Users' text must stay text." }))],
    },
  },
  { files: ["**/*.mjs"], languageOptions: { globals: globals.node } },
];
